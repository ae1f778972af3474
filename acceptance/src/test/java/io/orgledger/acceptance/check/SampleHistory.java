package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.history.Kind.CANCEL_JOB;
import static io.orgledger.acceptance.history.Kind.COLLECT;
import static io.orgledger.acceptance.history.Kind.CREATE_INVOICE;
import static io.orgledger.acceptance.history.Kind.EVENT;
import static io.orgledger.acceptance.history.Kind.EXPORT;
import static io.orgledger.acceptance.history.Kind.FSCK;
import static io.orgledger.acceptance.history.Kind.LIST_DELIVERIES;
import static io.orgledger.acceptance.history.Kind.LIST_ENTRIES;
import static io.orgledger.acceptance.history.Kind.LIST_INVOICES;
import static io.orgledger.acceptance.history.Kind.LIST_JOBS;
import static io.orgledger.acceptance.history.Kind.PAY;
import static io.orgledger.acceptance.history.Kind.PUT_JOB;
import static io.orgledger.acceptance.history.Kind.READ_OWNER;
import static io.orgledger.acceptance.history.Kind.READ_USAGE;
import static io.orgledger.acceptance.history.Kind.STORE_USAGE;
import static io.orgledger.acceptance.history.Kind.TRANSACTION;
import static io.orgledger.acceptance.history.Kind.VOID;
import static io.orgledger.acceptance.history.Kind.WEBHOOK;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A correct, sequential history of several organizations, whose labelled calls can be changed. */
final class SampleHistory {
  private static final long START_MICROS =
      Instant.parse("2027-01-07T10:02:30Z").toEpochMilli() * 1000;
  private static final String USAGE = "'meters':{'api':{'total':'5','unbilled':'0'}}";
  private static final String ENTRIES = "'entries':[{'name':'n','value':'4','entry_version':7}]";
  private static final String ADD = "{'operations':[{'type':'add','name':'n','amount':4,'max':7}]}";
  private static final String INVOICE_REQUEST =
      "'id':'i','currency':'USD','metadata':{},"
          + "'usage':{'before':'2027-01-07T10:01:00Z','unit_prices':{'api':'0.5'}}";
  private static final String INVOICE = "'id':'i','number':1,'currency':'USD','metadata':{},";
  private static final String BILLED_INVOICE =
      INVOICE + "'total':2,'lines':[{'meter':'api','quantity':'5','amount':2}]";
  private static final String CHARGE =
      "{'type':'invoice.collect','data':{'invoice':{" + INVOICE + "'total':7}}}";

  /** The editable form of a {@link Call}. */
  static final class Step {
    String label;
    Request request;
    Phase phase;
    int status;
    boolean replayed;
    JsonNode response;
  }

  private final List<Step> steps = new ArrayList<>();
  private String org = "";
  private Phase phase = Phase.FINAL;

  SampleHistory() {
    addStep("fsck", Request.ofRead(FSCK, ""), 200, "'damage_count':0");
    addStep("first init", Request.ofRead(Kind.INIT, ""), 200, "'cluster_id':'1'");
    addStep("second init", Request.ofRead(Kind.INIT, ""), 200, "'cluster_id':'1'");
    addLedgerSteps();
    addCollectionSteps();
    addSettlementSteps();
    addJobSteps();
    RejectionSample.addSteps(this);
    ReissueSample.addSteps(this);
    JobEditSample.addSteps(this);
    ErasureSample.addSteps(this);
    HistorySample.addSteps(this);
  }

  private void addLedgerSteps() {
    org = "ledger";
    phase = Phase.LOAD;
    addEvent("first event", "a", 2, "'status':'saved'," + formatPosition(1, 1));
    addRead("first owner", READ_OWNER, "'replica':'r1'," + formatPosition(1, 1));
    addRead("second owner", READ_OWNER, "'replica':'r1'," + formatPosition(1, 1));
    addEvent("unknown event", "b", 3, "'status':'unknown'");
    addRead(
        "usage",
        READ_USAGE,
        "'meters':{'api':{'total':'5','unbilled':'5'}}," + formatPosition(2, 2));
    addEvent("resolving retry", "b", 3, "'status':'duplicate'," + formatPosition(2, 2));
    addEvent("retry", "a", 2, "'status':'duplicate'," + formatPosition(1, 1));
    addEvent(
        "conflict",
        "a",
        9,
        "'status':'rejected','error':{'code':'id_conflict'}," + formatPosition(2, 2));
    addEvent("unavailable event", "c", 1, "'status':'unavailable'");
    String request = "{" + INVOICE_REQUEST + "}";
    addWrite(
        "invoice",
        CREATE_INVOICE,
        "i",
        request,
        BILLED_INVOICE + ",'status':'open'," + formatPosition(2, 3));
    addRejection(
        "overlapping run", CREATE_INVOICE, request, "already_exists", formatPosition(2, 4));
    addWrite("pay", PAY, "i", "{}", BILLED_INVOICE + ",'status':'paid'," + formatPosition(2, 5));
    addRejection("void", VOID, "{}", "invalid_status", formatPosition(2, 6));
    addWrite(
        "transaction", TRANSACTION, "", ADD, "'results':[{'value':'4'}]," + formatPosition(3, 7));
    addRejection(
        "transaction above max", TRANSACTION, ADD, "condition_failed", formatPosition(3, 8));
    addRead("store read", STORE_USAGE, USAGE + "," + formatPosition(3, 8));
    addRead("export", EXPORT, "'version':8");
    addRead("listed org", Kind.LISTED_ORG, formatPosition(3, 8));
    addRead("owner read", READ_USAGE, USAGE + "," + formatPosition(3, 8));
    phase = Phase.PROBE;
    addRead("first probe", READ_OWNER, "'replica':'r2'," + formatPosition(3, 8));
    addRead("second probe", READ_OWNER, "'replica':'r2'," + formatPosition(3, 8));
    phase = Phase.FINAL;
    addRead("entries", LIST_ENTRIES, ENTRIES + "," + formatPosition(3, 8));
    addRead(
        "invoices",
        LIST_INVOICES,
        "'invoices':[{" + BILLED_INVOICE + ",'status':'paid'}]," + formatPosition(3, 8));
    addRead("final usage", READ_USAGE, USAGE + "," + formatPosition(3, 8));
  }

  private void addCollectionSteps() {
    org = "collection";
    phase = Phase.LOAD;
    addRead("read before collection", READ_USAGE, "'meters':{}," + formatPosition(0, 0));
    addWrite(
        "first collection",
        CREATE_INVOICE,
        "i",
        "{'collect':true,'lines':[{'amount':7}]," + INVOICE_REQUEST + "}",
        formatCollection("collecting", "w1") + "," + formatPosition(1, 1));
    addWebhook("declined charge", "w1", CHARGE, "declined");
    addWrite(
        "second collection",
        COLLECT,
        "i",
        "{}",
        formatCollection("collecting", "w2") + "," + formatPosition(1, 4));
    addWebhook("charge", "w2", CHARGE, "paid");
    addWebhook("repeated charge", "w2", CHARGE, "paid");
    phase = Phase.FINAL;
    addRead(
        "collected invoices",
        LIST_INVOICES,
        "'invoices':[{" + formatCollection("paid", "w2") + "}]," + formatPosition(1, 6));
    addRead("deliveries", LIST_DELIVERIES, "'deliveries':[]," + formatPosition(1, 6));
    addRead("collection usage", READ_USAGE, "'meters':{}," + formatPosition(1, 6));
  }

  private void addSettlementSteps() {
    startOrg("settlement");
    addWrite(
        "settled collection",
        CREATE_INVOICE,
        "i",
        "{'collect':true,'lines':[{'amount':7}]," + INVOICE_REQUEST + "}",
        formatCollection("collecting", "s1") + "," + formatPosition(1, 1));
    addWebhook("unanswered charge", "s1", CHARGE, "paid");
    editStep("unanswered charge", step -> step.status = Call.NO_RESPONSE);
    addRejection(
        "early settlement",
        Kind.SETTLE,
        "{'status':'declined'}",
        "invalid_status",
        formatPosition(1, 3));
    setMember("early settlement", "/detail", formatAttemptDetail("10:02:59"));
    addWrite(
        "settlement",
        Kind.SETTLE,
        "i",
        "{'status':'declined'}",
        formatCollection("open", "s1") + "," + formatPosition(1, 4));
    addWrite(
        "resend",
        COLLECT,
        "i",
        "{}",
        formatCollection("collecting", "s1") + "," + formatPosition(1, 5));
    addWebhook("resent charge", "s1", CHARGE, "paid");
    phase = Phase.FINAL;
    addRead(
        "settled invoices",
        LIST_INVOICES,
        "'invoices':[{" + formatCollection("paid", "s1") + "}]," + formatPosition(1, 7));
    setMember("settled invoices", "/invoices/0/collection/payments", "[{'webhook_id':'s1'}]");
    addRead("settlement usage", READ_USAGE, "'meters':{}," + formatPosition(1, 7));
  }

  private void addJobSteps() {
    org = "jobs";
    phase = Phase.LOAD;
    String runAt = "{'run_at':'2027-01-07T10:00:00Z','action':";
    addWrite("invoice job", PUT_JOB, "bill", runAt + "{'type':'invoice'}}", formatPosition(1, 1));
    addWrite(
        "webhook job",
        PUT_JOB,
        "hook",
        runAt + "{'type':'webhook','payload':1}}",
        formatPosition(1, 2));
    addWrite(
        "cron job",
        PUT_JOB,
        "tick",
        "{'cron':'* * * * *','action':{'type':'event','quantity':'1.5'}}",
        "'next_run_at':'2027-01-07T10:01:00Z'," + formatPosition(1, 3));
    String run =
        "{'type':'job.run','timestamp':'2027-01-07T10:00:00Z','data':{'job_id':'hook','payload':1}}";
    addWebhook("job webhook", "w3", run, "paid");
    phase = Phase.SETTLE;
    addWebhook("repeated job webhook", "w3", run, "paid");
    addWrite("cancellation", CANCEL_JOB, "tick", "{}", "'run_count':2," + formatPosition(2, 10));
    phase = Phase.FINAL;
    addRead(
        "jobs",
        LIST_JOBS,
        "'jobs':[{'id':'bill','run_count':1},{'id':'hook','run_count':1},"
            + "{'id':'tick','run_count':2}],"
            + formatPosition(2, 10));
    addRead(
        "job invoices",
        LIST_INVOICES,
        "'invoices':[{'id':'bill-2027-01-07T10:00:00Z'}]," + formatPosition(2, 10));
    addRead("job usage", READ_USAGE, "'meters':{'tick':{'total':'3'}}," + formatPosition(2, 10));
  }

  /** Adds a call during the load that has no organization. */
  SampleHistory addLoadCall(Kind kind, int status, String output) {
    addStep(kind.name(), Request.ofRead(kind, ""), status, "'version':0");
    return editStep(
        kind.name(),
        step -> {
          step.phase = Phase.LOAD;
          step.response = parseJson(output);
        });
  }

  SampleHistory editStep(String label, Consumer<Step> edit) {
    edit.accept(findStep(label));
    return this;
  }

  /** Sets the member at {@code pointer} in a response. */
  SampleHistory setMember(String label, String pointer, String json) {
    setMember(findStep(label).response, pointer, json);
    return this;
  }

  SampleHistory setRequestMember(String label, String pointer, String json) {
    setMember(findStep(label).request.body(), pointer, json);
    return this;
  }

  SampleHistory setRequestId(String label, String requestId) {
    Step step = findStep(label);
    Request old = step.request;
    step.request = new Request(old.kind(), old.org(), old.target(), requestId, old.body());
    return this;
  }

  SampleHistory setTarget(String label, String target) {
    Step step = findStep(label);
    Request old = step.request;
    step.request = new Request(old.kind(), old.org(), target, old.requestId(), old.body());
    return this;
  }

  SampleHistory removeAllSteps() {
    steps.clear();
    return this;
  }

  /** Returns a time between the start and the end of the step {@code label}. */
  Instant getTimeOf(String label) {
    long micros = START_MICROS + 10L * steps.indexOf(findStep(label)) + 2;
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  SampleHistory removeStep(String label) {
    steps.remove(findStep(label));
    return this;
  }

  SampleHistory moveBefore(String label, String successorLabel) {
    Step step = findStep(label);
    steps.remove(step);
    steps.add(steps.indexOf(findStep(successorLabel)), step);
    return this;
  }

  List<Call> toCalls() {
    List<Call> calls = new ArrayList<>();
    for (Step step : steps) {
      long startMicros = START_MICROS + 10L * calls.size();
      calls.add(
          new Call(
              step.request,
              step.phase,
              "",
              startMicros,
              startMicros + 5,
              step.status,
              step.replayed,
              step.response));
    }
    return calls;
  }

  private static void setMember(JsonNode root, String pointer, String json) {
    JsonPointer path = JsonPointer.compile(pointer);
    ((ObjectNode) root.at(path.head())).set(path.last().getMatchingProperty(), parseJson(json));
  }

  private Step findStep(String label) {
    return steps.stream().filter(step -> step.label.equals(label)).findFirst().orElseThrow();
  }

  private static String formatCollection(String status, String webhookId) {
    return INVOICE
        + "'total':7,'lines':[{'amount':7}],'status':'%s','collection':{'webhook_id':'%s'}"
            .formatted(status, webhookId);
  }

  static String formatAttemptDetail(String deadlineTime) {
    return "'has an attempt in flight, which the provider may answer until 2027-01-07T%sZ; settle'"
        .formatted(deadlineTime);
  }

  static String formatPosition(int round, int version) {
    return "'round':" + round + ",'version':" + version;
  }

  /** Sets the organization of the following steps, which start in the phase LOAD. */
  void startOrg(String name) {
    org = name;
    phase = Phase.LOAD;
  }

  void setPhase(Phase newPhase) {
    phase = newPhase;
  }

  /** Adds a replayed answer to the request of the step {@code firstLabel}. */
  void addRetry(String label, String firstLabel) {
    Step first = findStep(firstLabel);
    addStep(label, first.request, first.status, "'version':0");
    findStep(label).response = first.response.deepCopy();
    findStep(label).replayed = true;
  }

  private void addEvent(String label, String id, int quantity, String members) {
    addEvent(label, id, quantity, "2027-01-07T09:59:59Z", members);
  }

  void addEvent(String label, String id, int quantity, String timestamp, String members) {
    JsonNode event = Json.newObject("meter", "api", "quantity", quantity, "timestamp", timestamp);
    addStep(label, new Request(EVENT, org, "", id, event), 200, "'id':'" + id + "'," + members);
  }

  void addRead(String label, Kind kind, String members) {
    addStep(label, Request.ofRead(kind, org), 200, members);
  }

  void addWrite(String label, Kind kind, String target, String body, String members) {
    Request request = new Request(kind, org, target, label, parseJson(body));
    addStep(label, request, kind == CREATE_INVOICE ? 201 : 200, members);
  }

  void addRejection(String label, Kind kind, String body, String code, String position) {
    Request request = new Request(kind, org, "i", label, parseJson(body));
    addStep(label, request, 409, "'status':409,'code':'" + code + "'," + position);
  }

  private void addWebhook(String label, String id, String body, String decision) {
    Request request = new Request(WEBHOOK, org, "", id, parseJson(body));
    addStep(label, request, 200, "'signature_valid':true,'status':'" + decision + "'");
  }

  void addStep(String label, Request request, int status, String members) {
    Step step = new Step();
    step.label = label;
    step.request = request;
    step.phase = phase;
    step.status = status;
    step.response = parseJson("{'org':'" + org + "'," + members + "}");
    steps.add(step);
  }

  static JsonNode parseJson(String singleQuoted) {
    return Json.parseText(singleQuoted.replace('\'', '"'));
  }
}
