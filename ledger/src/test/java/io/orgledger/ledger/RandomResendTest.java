package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks each new invoice after random events, backdated jobs, invoices, voids, payments, restores
 * and resends. Each unit of usage has another power of 8 as its quantity, so a line shows how often
 * it bills each. The oracle knows only which units count, and reads the invoices. {@code
 * -Dresend.seed} is the first seed.
 */
@Tag("slow")
class RandomResendTest extends PastReadFixture {
  private static final int FIRST_SEED = Integer.getInteger("resend.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("resend.count", 150);
  private static final int MAX_UNIT_COUNT = 30;
  private static final int RADIX = 8;

  @AutoClose("shutdown")
  private final ExecutorService executor = Executors.newFixedThreadPool(60);

  /** The writes before the first restore run at {@code featureLevel}. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void billsEachUnitOnceAndInItsPeriod(int featureLevel) {
    startReplica();
    cluster.setFeatureLevel(featureLevel);
    List<Organization> organizations =
        IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).mapToObj(Organization::new).toList();

    runAll(organizations, organization -> organization.sendWrites(16));
    cluster.setFeatureLevel(4);
    runAll(organizations, Organization::restoreAndResend);
  }

  private void runAll(List<Organization> organizations, Consumer<Organization> action) {
    assertAll(
        organizations.stream()
            .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
            .toList()
            .stream()
            .map(future -> future::join));
  }

  /** An event, or the run of a one-time job. */
  private record Unit(int index, Instant time, boolean isJob) {
    String getId() {
      return "u" + index;
    }

    BigDecimal getQuantity() {
      return BigDecimal.valueOf(RADIX).pow(index);
    }
  }

  /** Returns how often {@code invoice} bills {@code unit}; -1 for a credit. */
  private static int getCount(Invoice invoice, Unit unit) {
    BigInteger rest =
        invoice.getUsageLineCount() == 0
            ? BigInteger.ZERO
            : new BigDecimal(invoice.getLines(1).getQuantity()).toBigIntegerExact();
    BigInteger radix = BigInteger.valueOf(RADIX);
    int digit = 0;
    for (int index = 0; index <= unit.index; index++) {
      digit = rest.add(BigInteger.valueOf(RADIX / 2)).mod(radix).intValue() - RADIX / 2;
      rest = rest.subtract(BigInteger.valueOf(digit)).divide(radix);
    }
    return digit;
  }

  private final class Organization {
    private final String org;
    private final SplittableRandom random;
    private final boolean hasVoids;
    private final boolean dividesQuarterHours;
    private final List<Unit> units = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();

    /** The indexes of the units that count, at each version that a restore may return to. */
    private final NavigableMap<Long, BitSet> liveUnitsByVersion = new TreeMap<>();

    /** A void or credit has put these in a sum, which an earlier period need not include. */
    private final BitSet returnedUnits = new BitSet();

    private Instant lastPeriodEnd = day;
    private BitSet liveUnits = new BitSet();
    private int invoiceCount;
    private int lastHour = 1;

    Organization(int seed) {
      org = "seed-" + seed;
      random = new SplittableRandom(seed);
      hasVoids = seed % 3 == 0;
      dividesQuarterHours = seed % 5 == 0;
    }

    void restoreAndResend() {
      for (int round = 0; round < 4; round++) {
        restoreRandomVersion();
        sendWrites(random.nextInt(14));
      }
      createInvoice(lastHour + 2);
      List<Invoice> invoices = listBillingInvoices();
      for (Unit unit : units) {
        assertThat(countBilled(invoices, unit))
            .as(() -> describeFailure("the final count of " + unit.getId()))
            .isEqualTo(liveUnits.get(unit.index) ? 1 : 0);
      }
    }

    void sendWrites(int count) {
      for (int step = 0; step < count; step++) {
        int choice = units.isEmpty() ? 0 : random.nextInt(hasVoids ? 19 : 17);
        List<Unit> undone = units.stream().filter(unit -> !liveUnits.get(unit.index)).toList();
        List<Invoice> open =
            listBillingInvoices().stream()
                .filter(invoice -> invoice.getStatus() == Invoice.Status.STATUS_OPEN)
                .toList();
        if (choice < 10 && choice >= 3 && !undone.isEmpty()) {
          recordUnit(undone.get(random.nextInt(undone.size())));
        } else if (choice < 10 && units.size() < MAX_UNIT_COUNT) {
          Instant time = day.plusSeconds(3600L * sampleHour() - 60L * random.nextInt(1, 60));
          units.add(new Unit(units.size(), time, random.nextInt(3) == 0));
          recordUnit(units.get(units.size() - 1));
        } else if (choice < 16 || open.isEmpty()) {
          createInvoice(sampleHour());
          if (random.nextInt(3) == 0) {
            changeInvoice(Invoices.PAY, "i" + invoiceCount);
          }
        } else {
          Invoice invoice = open.get(random.nextBoolean() ? 0 : random.nextInt(open.size()));
          if (choice < 17) {
            changeInvoice(Invoices.PAY, invoice.getId());
          } else {
            units.stream()
                .filter(unit -> getCount(invoice, unit) != 0)
                .forEach(unit -> returnedUnits.set(unit.index));
            changeInvoice(Invoices.VOID, invoice.getId());
          }
        }
      }
    }

    private void changeInvoice(Command<String, Invoice> command, String id) {
      runCommand(command, id);
      saveCheckpoint(command.getName() + " " + id);
    }

    private int sampleHour() {
      lastHour += random.nextInt(6) == 0 ? 1 : 0;
      return random.nextBoolean() ? lastHour : random.nextInt(1, lastHour + 1);
    }

    private void recordUnit(Unit unit) {
      if (unit.isJob) {
        runJob(unit);
      } else {
        var event = new UsageEvent("api", unit.getQuantity(), unit.time, 0);
        assertThat(submitWrite(Usage.newWrite(org, unit.getId(), event)).status())
            .as(() -> describeFailure("the status of " + unit.getId()))
            .isEqualTo(WriteResult.Status.SAVED);
      }
      liveUnits.set(unit.index);
      saveCheckpoint("record " + unit);
    }

    private void runJob(Unit unit) {
      runCommand(Organizations.PAUSE, Empty.INSTANCE);
      runCommand(
          Jobs.PUT,
          JobDefinition.newBuilder()
              .setId(unit.getId())
              .setRunAtMillis(unit.time.toEpochMilli())
              .setEvent(
                  EventAction.newBuilder()
                      .setMeter("api")
                      .setQuantity(unit.getQuantity().toPlainString()))
              .build());
      submitWrite(Write.of(org, RequestId.random(), Jobs.RETRY_CONFIRMED, unit.getId()));
      runCommand(Organizations.RESUME, Empty.INSTANCE);
      waitUntil(() -> queryOrganization(Jobs.GET, unit.getId()).value().getRunCount() == 1);
    }

    private void createInvoice(int endHour) {
      Instant end =
          day.plusSeconds(3600L * endHour - (dividesQuarterHours ? 60L * random.nextInt(30) : 0));
      List<Invoice> earlier = listBillingInvoices();
      String id = "i" + ++invoiceCount;
      Invoice invoice =
          runCommand(
              Invoices.CREATE,
              createInvoiceRequest(id, end)
                  .setUnitPrices(0, UnitPrice.newBuilder().setMeter("api").setPrice("0"))
                  .addLines(InvoiceLine.newBuilder().setAmount(1))
                  .build());
      saveCheckpoint(
          "create %s before %s: %s"
              .formatted(
                  id,
                  end,
                  units.stream()
                      .filter(unit -> getCount(invoice, unit) != 0)
                      .map(unit -> getCount(invoice, unit) + " " + unit.getId())
                      .toList()));
      units.forEach(unit -> checkUnit(unit, invoice, earlier));
      lastPeriodEnd = Collections.max(List.of(lastPeriodEnd, end));
    }

    private void checkUnit(Unit unit, Invoice invoice, List<Invoice> earlier) {
      int count = getCount(invoice, unit);
      int billedCount = countBilled(earlier, unit);
      int expectedCount = liveUnits.get(unit.index) ? 1 : 0;
      boolean isInPeriod = unit.time.toEpochMilli() < invoice.getUsageBeforeMillis();
      int missingCount = expectedCount - billedCount;
      // The line of a voided invoice is billed as a whole, also with its undone units.
      int maxCount = returnedUnits.get(unit.index) ? 1 - billedCount : missingCount;
      assertThat(count)
          .as(() -> describeFailure("the maximum count of " + unit.getId()))
          .isLessThanOrEqualTo(isInPeriod ? Math.max(0, maxCount) : 0);
      assertThat(count)
          .as(() -> describeFailure("the minimum count of " + unit.getId()))
          .isGreaterThanOrEqualTo(Math.min(0, missingCount));
      boolean isNewPeriod = invoice.getUsageBeforeMillis() > lastPeriodEnd.toEpochMilli();
      if (isInPeriod
          && !dividesQuarterHours
          && (isNewPeriod || (missingCount > 0 && !returnedUnits.get(unit.index)))) {
        assertThat(count)
            .as(() -> describeFailure("the count in the period of " + unit.getId()))
            .isEqualTo(missingCount);
      }
      if (count < 0) {
        returnedUnits.set(unit.index);
      }
    }

    private int countBilled(List<Invoice> invoices, Unit unit) {
      return invoices.stream().mapToInt(invoice -> getCount(invoice, unit)).sum();
    }

    private void restoreRandomVersion() {
      List<Long> versions = List.copyOf(liveUnitsByVersion.keySet());
      long target = versions.get(Math.max(0, versions.size() - random.nextInt(2, 16)));
      try {
        Restoration restoration =
            Restoration.restoreOrganization(
                    history,
                    write -> cluster.getReplica(0).submit(write, TIMEOUT),
                    org,
                    PastPoint.ofVersion(target))
                .join();
        liveUnits = (BitSet) liveUnitsByVersion.get(target).clone();
        saveCheckpoint(
            "restore %d, keeping %s"
                .formatted(
                    target, restoration.keptInvoices().stream().map(Invoice::getId).toList()));
      } catch (CompletionException e) {
        assertThat(e.getCause())
            .as(() -> describeFailure("the restore to " + target))
            .isInstanceOf(RejectedException.class)
            .hasMessageContaining("an earlier restore has removed");
      }
    }

    private void saveCheckpoint(String description) {
      long version = queryOrganization(Usage.READ, Empty.INSTANCE).version();
      liveUnitsByVersion.put(version, (BitSet) liveUnits.clone());
      trace.add(version + ": " + description);
    }

    /** Returns the invoices that are not void, newest first. */
    private List<Invoice> listBillingInvoices() {
      return units.isEmpty()
          ? List.of()
          : queryOrganization(Invoices.LIST, TwinOrganizations.ALL_ITEMS)
              .requireValue()
              .getInvoicesList()
              .stream()
              .filter(invoice -> invoice.getStatus() != Invoice.Status.STATUS_VOID)
              .toList();
    }

    private <I, R> R runCommand(Command<I, R> command, I input) {
      return submitWrite(Write.of(org, RequestId.random(), command, input)).requireValue();
    }

    private <I, R> QueryResult<R> queryOrganization(Query<I, R> query, I input) {
      return cluster.getReplica(0).query(org, query, input, TIMEOUT).join();
    }

    private String describeFailure(String subject) {
      return "%s of %s after%n%s".formatted(subject, org, String.join("\n", trace));
    }
  }
}
