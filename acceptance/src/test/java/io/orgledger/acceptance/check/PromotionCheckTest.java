package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts one defect at a time into the history of a promotion without the primary. */
final class PromotionCheckTest {
  private static final String TIME = "2027-01-07T09:00:00Z";

  private final SampleHistory history = new SampleHistory().removeAllSteps();

  @BeforeEach
  void addSteps() {
    history.startOrg("a");
    history.addEvent("kept event", "e1", 1, TIME, "'status':'saved'," + formatPosition(1, 1));
    addInvoice("kept invoice", 1, formatPosition(1, 2));
    history.addEvent("lost event", "e2", 2, TIME, "'status':'saved'," + formatPosition(1, 3));
    addInvoice("lost invoice", 2, formatPosition(1, 4));
    history.addStep(
        "promotion",
        Request.ofRead(Kind.PROMOTE, "", "primary-loss"),
        200,
        "'lossless':false,'old_processes_exited':true,'versions':{'a':2}");
    setCutDuring("kept invoice");
    history.addEvent("resent event", "e2", 2, TIME, "'status':'saved'," + formatPosition(2, 3));
    addInvoice("first new invoice", 100, formatPosition(2, 4));
    addInvoice("second new invoice", 101, formatPosition(2, 5));
    history.setPhase(Phase.FINAL);
    history.addRead(
        "final usage",
        Kind.READ_USAGE,
        "'meters':{'api':{'total':'3','unbilled':'3'}}," + formatPosition(2, 5));
  }

  @Test
  void acceptsLossAfterCut() {
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void reportsLossBeforeCut() {
    setCutDuring("lost invoice");

    assertViolation("NO_LOST_WRITE: expected the standby to have every version");
  }

  @Test
  void reportsWriteAfterCut() {
    setCutDuring("kept event");

    assertViolation("ONE_HISTORY: expected the standby to have no write");
  }

  @Test
  void reportsReusedInvoiceNumber() {
    history.setMember("first new invoice", "/number", "2");

    assertViolation("INVOICES: expected a number above");
  }

  @Test
  void reportsSecondGapInInvoiceNumbers() {
    history.setMember("second new invoice", "/number", "102");

    assertViolation("INVOICES: expected number");
  }

  @Test
  void acceptsEntryVersionWithTimeOfPromotion() {
    addEntryAfterCut(getPromotionMicros());

    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000_000, 1, 60_000_000})
  void reportsEntryVersionWithOtherOffset(long errorMicros) {
    addEntryAfterCut(getPromotionMicros() + errorMicros);

    assertViolation("TRANSACTIONS: expected entry_version to add");
  }

  @Test
  void reportsEntryVersionWithoutOffset() {
    addEntryAfterCut(0);

    assertViolation("TRANSACTIONS: expected entry_version to add");
  }

  @Test
  void allowsNoLossInPlannedPromotion() {
    history.setTarget("promotion", "planned");

    assertViolation("NO_LOST_WRITE: expected lossless");
    assertViolation("ONE_HISTORY: expected one write for each version");
  }

  @Test
  void reportsOldProcessThatKeepsRunning() {
    history.setMember("promotion", "/old_processes_exited", "false");

    assertViolation("AVAILABILITY: expected the replicator");
  }

  private void addInvoice(String id, int number, String position) {
    String content = "'id':'" + id + "','currency':'USD','metadata':{},'lines':[{'amount':7}]";
    history.addWrite(
        id,
        Kind.CREATE_INVOICE,
        id,
        "{" + content + "}",
        content + ",'total':7,'status':'open','number':" + number + "," + position);
  }

  private long getPromotionMicros() {
    return history.getTimeOf("promotion").toEpochMilli() * 1000;
  }

  private void addEntryAfterCut(long versionOffset) {
    history.removeStep("final usage");
    history.setPhase(Phase.LOAD);
    history.addWrite(
        "transaction",
        Kind.TRANSACTION,
        "",
        "{'operations':[{'type':'add','name':'n','amount':4}]}",
        "'results':[{'value':'4'}]," + formatPosition(2, 6));
    history.setPhase(Phase.FINAL);
    history.addRead(
        "entries",
        Kind.LIST_ENTRIES,
        "'entries':[{'name':'n','value':'4','entry_version':%d}],%s"
            .formatted(6 + versionOffset, formatPosition(2, 6)));
    history.addRead(
        "final usage",
        Kind.READ_USAGE,
        "'meters':{'api':{'total':'3','unbilled':'3'}}," + formatPosition(2, 6));
  }

  private void setCutDuring(String label) {
    history.setMember("promotion", "/cut", "'" + history.getTimeOf(label) + "'");
  }

  private void assertViolation(String prefix) {
    assertThat(findViolations()).anySatisfy(message -> assertThat(message).startsWith(prefix));
  }

  private List<String> findViolations() {
    Checker checker = new Checker();
    history.toCalls().stream()
        .collect(
            Collectors.groupingBy(
                (Call call) -> call.request().org(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(checker::checkGroup);
    return checker.getViolations().stream()
        .map(violation -> violation.guarantee() + ": " + violation.detail())
        .toList();
  }
}
