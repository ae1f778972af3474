package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Organizations with events, invoices, transfers and jobs. After a loss or a restore, the caller
 * resends all its writes, and each must then count once.
 */
final class Accounts {
  /** The last one has no transfer, which would make a restore fail. */
  static final List<String> ORGS = List.of("account-0", "account-1", "account-2", "account-3");

  static final List<String> WALLETS = ORGS.subList(0, 3);

  private static final String METER = "api";
  private static final String JOB_METER = "seats";
  private static final long MINUTE_MILLIS = 60_000;
  private static final Instant PERIOD_END =
      Instant.ofEpochMilli(SimulatedWorld.START_WALL_MILLIS).minus(Duration.ofHours(1));
  private static final PageRequest ALL_ITEMS = PageRequest.newBuilder().setLimit(1000).build();

  private final Sampler sampler;
  private final CreditModel credit;
  private final PaymentProvider provider;
  private final Map<String, Account> accountsByOrg = new TreeMap<>();
  private final Map<String, Write<Job>> idleJobsByOrg = new TreeMap<>();
  private final List<String> recentIdleOrgs = new ArrayList<>();
  private int requestCount;

  private static final class Account {
    final List<Consumer<SimulatedRegion>> senders = new ArrayList<>();
    final List<String> paidInvoiceIds = new ArrayList<>();
    final Map<String, Long> versionsByEventId = new HashMap<>();
    final Set<String> undoneEventIds = new HashSet<>();
    boolean isRestored;
    long expectedTotal;
    long setupVersion;
    long latestRestoreVersion;
    long firstRunMillis;
  }

  Accounts(Sampler sampler, CreditModel credit, PaymentProvider provider) {
    this.sampler = sampler;
    this.credit = credit;
    this.provider = provider;
    ORGS.forEach(org -> accountsByOrg.put(org, new Account()));
  }

  static Write<?> createPut(String org, String requestId, String name, String valueJson) {
    return Write.of(
        org,
        RequestId.of(requestId),
        Transactions.APPLY,
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName(name).setPutJson(valueJson))
            .build());
  }

  private Account getAccount(String org) {
    return requireNonNull(accountsByOrg.get(org));
  }

  private String createId() {
    return "request-" + ++requestCount;
  }

  private static JobDefinition.Builder createEventJob() {
    return JobDefinition.newBuilder()
        .setId("seats")
        .setTimezone("UTC")
        .setEvent(EventAction.newBuilder().setMeter(JOB_METER).setQuantity("1"));
  }

  private <I, R> Write<R> createWrite(String org, Command<I, R> command, I input) {
    return Write.of(org, RequestId.of(createId()), command, input);
  }

  /** Gives an empty organization its credit, an event job and an invoice job. */
  void setUpAccount(SimulatedRegion region, String org) {
    Account account = getAccount(org);
    JobDefinition eventJob = createEventJob().setCron("* * * * *").build();
    account.firstRunMillis =
        region.saveWrite(createWrite(org, Jobs.PUT, eventJob)).requireValue().getNextRunAtMillis();
    JobDefinition invoiceJob =
        JobDefinition.newBuilder()
            .setId("fee")
            .setCron("* * * * *")
            .setTimezone("UTC")
            .setInvoice(
                InvoiceRequest.newBuilder()
                    .setCurrency("USD")
                    .setCollect(true)
                    .addLines(InvoiceLine.newBuilder().setAmount(5)))
            .build();
    region.saveWrite(createWrite(org, Jobs.PUT, invoiceJob));
    account.setupVersion = credit.resetBalance(region, org, createId());
  }

  void sendRandomWrite(SimulatedRegion region) {
    String org = sampler.sampleElement(ORGS);
    int choice = sampler.random().nextInt(10);
    if (choice < 4 && WALLETS.contains(org)) {
      addTransfer(region, org);
    } else if (choice < 7) {
      addEvent(region, org);
    } else {
      addInvoice(region, org);
    }
  }

  void addTransfer(SimulatedRegion region, String org) {
    String toOrg = sampler.sampleElement(WALLETS.stream().filter(o -> !o.equals(org)).toList());
    var order = new CreditModel.Order(createId(), org, toOrg, sampler.random().nextInt(1, 100));
    addWrite(region, org, target -> credit.sendTransfer(target, order));
  }

  void addEvent(SimulatedRegion region, String org) {
    Account account = getAccount(org);
    String id = createId();
    int quantity = sampler.random().nextInt(1, 100);
    Write<?> write =
        Usage.newWrite(org, id, UsageEvent.of(METER, quantity, PERIOD_END.minusSeconds(3600)));
    account.expectedTotal += quantity;
    addWrite(
        region,
        org,
        target -> account.versionsByEventId.put(id, target.saveWrite(write).version()));
  }

  private void addInvoice(SimulatedRegion region, String org) {
    String id = createId();
    boolean collects = sampler.sampleBoolean(0.6);
    Write<Invoice> creation =
        createWrite(
            org,
            Invoices.CREATE,
            InvoiceRequest.newBuilder()
                .setId(id)
                .setCurrency("USD")
                .setCollect(collects)
                .addLines(InvoiceLine.newBuilder().setAmount(1))
                .setUsageBeforeMillis(PERIOD_END.toEpochMilli())
                .addUnitPrices(UnitPrice.newBuilder().setMeter(METER).setPrice("1"))
                .build());
    addWrite(region, org, target -> sendInvoiceWrite(target, creation, Rejections.ALREADY_EXISTS));
    if (!collects && sampler.sampleBoolean(0.5)) {
      Write<Invoice> payment = createWrite(org, Invoices.PAY, id);
      addWrite(region, org, target -> sendInvoiceWrite(target, payment, Rejections.INVALID_STATUS));
      getAccount(org).paidInvoiceIds.add(id);
    }
  }

  /** {@code keptCode} is the rejection if a restore has undone the write, but kept its invoice. */
  private void sendInvoiceWrite(SimulatedRegion region, Write<Invoice> write, String keptCode) {
    WriteResult<Invoice> result = region.sendWrite(write);
    if (result.isSaved()) {
      provider.checkInvoice(write.key(), result.requireValue());
    } else {
      check(
          getAccount(write.key()).isRestored && result.errorCode().equals(keptCode),
          "key=%s: an invoice gets %s",
          write.key(),
          result);
    }
  }

  private void addWrite(SimulatedRegion region, String org, Consumer<SimulatedRegion> sender) {
    getAccount(org).senders.add(sender);
    sender.accept(region);
  }

  /** Gives a new organization one job, which must run although no request wakes its key. */
  void addIdleJob(SimulatedRegion region) {
    String org = "idle-" + idleJobsByOrg.size();
    long runMillis = region.world.getWallMillis() + 5 * MINUTE_MILLIS;
    Write<Job> write =
        createWrite(org, Jobs.PUT, createEventJob().setRunAtMillis(runMillis).build());
    idleJobsByOrg.put(org, write);
    recentIdleOrgs.add(org);
    region.saveWrite(write);
  }

  /** Records that no later loss may drop the jobs so far, which are thus never sent again. */
  void markJobsDurable() {
    recentIdleOrgs.clear();
  }

  /** New writes come first, which may take lost numbers, and give a lost invoice another total. */
  void resendWrites(SimulatedRegion region) {
    for (String org : WALLETS) {
      addTransfer(region, org);
    }
    for (String org : ORGS) {
      addEvent(region, org);
      resendWrites(region, org);
    }
    recentIdleOrgs.forEach(org -> region.saveWrite(requireNonNull(idleJobsByOrg.get(org))));
  }

  void resendWrites(SimulatedRegion region, String org) {
    getAccount(org).senders.forEach(sender -> sender.accept(region));
  }

  /** Returns false if the restore is refused for a documented reason. */
  boolean restoreAccount(SimulatedRegion region, boolean mayLackRecords) {
    String org = sampler.sampleBoolean(0.5) ? ORGS.get(3) : sampler.sampleElement(ORGS);
    Account account = getAccount(org);
    long version = readUsage(region, org).version();
    long targetVersion = Math.max(account.setupVersion, version - sampler.sampleMagnitude(1, 40));
    try {
      Restoration restoration =
          region.awaitResult(
              Restoration.restoreOrganization(
                  region.history,
                  write -> submitRestore(region, write),
                  org,
                  PastPoint.ofVersion(targetVersion)));
      account.isRestored = true;
      account.latestRestoreVersion = restoration.position().version();
      account.versionsByEventId.forEach(
          (id, eventVersion) -> {
            if (eventVersion > targetVersion) {
              account.undoneEventIds.add(id);
            }
          });
      checkPayments(region, org);
      resendWrites(region, org);
      if (restoration.isPaused()) {
        region.saveWrite(createWrite(org, Organizations.RESUME, Empty.INSTANCE));
      }
      return true;
    } catch (RejectedException refusal) {
      check(
          (WALLETS.contains(org) && String.valueOf(refusal.getMessage()).contains("message"))
              || (targetVersion < account.latestRestoreVersion
                  && String.valueOf(refusal.getMessage()).contains("earlier restore has removed"))
              || (mayLackRecords && refusal.getCode().equals(ErrorCodes.HISTORY_UNAVAILABLE)),
          "restore: key=%s: %s",
          org,
          refusal);
      return false;
    }
  }

  private static CompletableFuture<WriteResult<Long>> submitRestore(
      SimulatedRegion region, Write<Long> write) {
    var result = new CompletableFuture<WriteResult<Long>>();
    region.world.schedule(0, () -> result.complete(region.sendWrite(write)));
    return result;
  }

  private static QueryResult<UsageReport> readUsage(SimulatedRegion region, String org) {
    return region.runQuery(org, Usage.READ, Empty.INSTANCE);
  }

  Map<String, Long> readVersions(SimulatedRegion region) {
    Map<String, Long> versionsByOrg = new TreeMap<>();
    ORGS.forEach(org -> versionsByOrg.put(org, readUsage(region, org).version()));
    return versionsByOrg;
  }

  /** Returns whether an organization lacks an acknowledged event. */
  boolean hasLostEvent(SimulatedRegion region) {
    return ORGS.stream().anyMatch(org -> readTotal(region, org) != getAccount(org).expectedTotal);
  }

  private static long readTotal(SimulatedRegion region, String org) {
    return readUsage(region, org).requireValue().getTotal(METER).longValueExact();
  }

  /** Checks that the history has an event only under the version of its latest response. */
  void checkChange(Change change) {
    Account account = getAccount(change.getKey());
    String id = change.findRequestId();
    Long version = account.versionsByEventId.get(id);
    check(
        version == null || version == change.getVersion() || account.undoneEventIds.contains(id),
        "feed: key=%s has the event %s of version %s also as version %d",
        change.getKey(),
        id,
        version,
        change.getVersion());
  }

  void checkAccounts(SimulatedRegion region) {
    for (String org : ORGS) {
      long total = readTotal(region, org);
      long expectedTotal = getAccount(org).expectedTotal;
      check(total == expectedTotal, "usage: key=%s has %d, expected %d", org, total, expectedTotal);
      checkPayments(region, org);
    }
    provider.checkDeliveries();
  }

  private void checkPayments(SimulatedRegion region, String org) {
    Set<String> unpaidIds = new TreeSet<>(getAccount(org).paidInvoiceIds);
    for (Invoice invoice :
        region.runQuery(org, Invoices.LIST, ALL_ITEMS).requireValue().getInvoicesList()) {
      provider.checkInvoice(org, invoice);
      if (invoice.getStatus() == Invoice.Status.STATUS_PAID) {
        unpaidIds.remove(invoice.getId());
      }
    }
    check(unpaidIds.isEmpty(), "key=%s has lost the payments of %s", org, unpaidIds);
  }

  /** Makes all one-time jobs due, and checks that each run of a job is applied once. */
  void checkJobs(SimulatedRegion region) {
    for (int count = 0; count < 3; count++) {
      region.world.advanceWallClocks(Duration.ofMinutes(2));
      region.world.runFor(Duration.ofSeconds(2));
    }
    for (String org : idleJobsByOrg.keySet()) {
      waitForRuns(region, org, () -> 1);
    }
    accountsByOrg.forEach(
        (org, account) ->
            waitForRuns(
                region,
                org,
                () -> (region.world.getWallMillis() - account.firstRunMillis) / MINUTE_MILLIS + 1));
  }

  /** A store read wakes no key. */
  private static void waitForRuns(SimulatedRegion region, String org, LongSupplier expectedCount) {
    region.waitUntil(
        () -> {
          UsageReport usage =
              region.awaitResult(region.storeReader.query(org, Usage.READ, Empty.INSTANCE)).value();
          long runCount = usage == null ? 0 : usage.getTotal(JOB_METER).longValueExact();
          check(runCount <= expectedCount.getAsLong(), "job: key=%s has %d runs", org, runCount);
          return runCount == expectedCount.getAsLong();
        },
        () -> "the job of key=" + org);
  }
}
