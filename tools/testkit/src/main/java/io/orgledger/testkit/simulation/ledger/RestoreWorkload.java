package io.orgledger.testkit.simulation.ledger;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.Outbox;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.PastStates;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.history.UsageWindows;
import io.orgledger.ledger.history.WindowSize;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Restores an organization while it gets events, entries and invoices. Each state that its holder
 * has shown must be readable later, and a restore to it must reproduce it. In the end, all events
 * are sent again and must count once, and no invoice may have been collected twice.
 */
final class RestoreWorkload {
  private static final String ORG = "restored";
  private static final String METER = "api";
  private static final Duration MEAN_GAP = Duration.ofMillis(120);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Instant LAST_TIME =
      Instant.ofEpochMilli(SimulatedWorld.START_WALL_MILLIS).minus(Duration.ofDays(10));
  private static final int TIMESTAMP_MINUTES = 2000;
  private static final int INVOICE_ID_COUNT = 12;
  private static final PageRequest ALL_ITEMS = PageRequest.newBuilder().setLimit(1000).build();

  /** Has the total and the entries in its first line, and the billing in the others. */
  private static final Query<Empty, String> SNAPSHOT =
      Query.of("restored.snapshot", 1, Codec.EMPTY, Codec.STRING, RestoreWorkload::formatState);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final SimulatedHistory history;
  private final List<UsageEvent> events = new ArrayList<>();
  private final Map<Long, String> statesByVersion = new TreeMap<>();
  private final Map<String, Long> collectedNumbersById = new TreeMap<>();
  private int requestCount;
  private boolean isStopped;

  RestoreWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    sampler = new Sampler(new SplittableRandom(world.getSeed()).split().split());
    history = new SimulatedHistory(world, cluster.getAudit(), "restorer");
  }

  /** Returns the ledger, with {@code receiver} for the webhooks of all other organizations. */
  Application createApplication(WebhookHandler receiver) {
    var handler =
        new WebhookHandler() {
          @Override
          public CompletionStage<CollectionAnswer> collectInvoice(Outbox.Delivery<Webhook> call) {
            if (!call.key().equals(ORG)) {
              return receiver.collectInvoice(call);
            }
            world.schedule(0, () -> recordCollection(call.message().getInvoice()));
            return CompletableFuture.completedStage(
                CollectionAnswer.newBuilder()
                    .setResult(CollectionResult.COLLECTION_RESULT_PAID)
                    .build());
          }

          @Override
          public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> call) {
            return receiver.sendJobWebhook(call);
          }
        };
    return Application.newBuilder()
        .addAll(Ledger.newApplication(handler))
        .addQuery(SNAPSHOT)
        .build();
  }

  private void recordCollection(Invoice invoice) {
    long number = collectedNumbersById.computeIfAbsent(invoice.getId(), id -> invoice.getNumber());
    check(
        number == invoice.getNumber() && invoice.getCollectionCount() == 1,
        "restore: invoice %s was paid as number %d, and is collected again as %d",
        invoice.getId(),
        number,
        invoice.getNumber());
  }

  private static String formatState(StateView view, Empty none) {
    MeterUsage usage =
        Usage.READ
            .execute(view, none)
            .meters()
            .getOrDefault(METER, new MeterUsage(BigDecimal.ZERO, BigDecimal.ZERO));
    var text = new StringBuilder(usage.total().toPlainString());
    for (ApplicationEntry entry : Entries.LIST.execute(view, ALL_ITEMS).getEntriesList()) {
      text.append(' ').append(entry.getName()).append('=').append(entry.getValueJson());
    }
    long unexplained = usage.total().subtract(usage.unbilled()).longValueExact();
    for (Invoice invoice : Invoices.LIST.execute(view, ALL_ITEMS).getInvoicesList()) {
      unexplained -= invoice.getIsUsageReturned() ? 0 : invoice.getTotal();
      text.append(
          "\n%s #%d %s %d"
              .formatted(
                  invoice.getId(), invoice.getNumber(), invoice.getStatus(), invoice.getTotal()));
    }
    return text.append("\nbilled without an invoice: ").append(unexplained).toString();
  }

  void start() {
    world.schedule(
        sampler.sampleGapNanos(MEAN_GAP),
        () -> {
          if (!isStopped) {
            sendRequest();
            start();
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void sendRequest() {
    int choice = sampler.random().nextInt(40);
    if (choice < 14 || events.isEmpty()) {
      events.add(UsageEvent.of(METER, events.size() + 1, sampleTime()));
      submitWrite(createEventWrite(events.size() - 1), response -> {});
    } else if (choice < 18) {
      submitWrite(createEventWrite(sampler.random().nextInt(events.size())), response -> {});
    } else if (choice < 27) {
      submitWrite(createOtherWrite(), response -> {});
    } else if (choice < 36 || statesByVersion.isEmpty()) {
      readState(state -> {});
    } else {
      long version = sampler.sampleElement(List.copyOf(statesByVersion.keySet()));
      if (choice < 39) {
        checkPastState(version, state -> state.equals(statesByVersion.get(version)));
      } else {
        restoreVersion(version);
      }
    }
  }

  private Instant sampleTime() {
    return LAST_TIME.minusSeconds(60L * sampler.random().nextInt(TIMESTAMP_MINUTES));
  }

  private Write<?> createEventWrite(int index) {
    return Usage.newWrite(ORG, Integer.toString(index), events.get(index));
  }

  private Write<?> createOtherWrite() {
    RequestId id = RequestId.of("request-" + ++requestCount);
    String name = "n" + sampler.random().nextInt(INVOICE_ID_COUNT);
    EntryOperation.Builder operation = EntryOperation.newBuilder().setName(name);
    return switch (sampler.random().nextInt(6)) {
      case 0 -> Write.of(ORG, id, Invoices.VOID, name);
      case 1, 2 ->
          Write.of(
              ORG,
              id,
              Invoices.CREATE,
              InvoiceRequest.newBuilder()
                  .setId(name)
                  .setCurrency("USD")
                  .setCollect(sampler.sampleBoolean(0.3))
                  .setUsageBeforeMillis(sampleTime().toEpochMilli())
                  .addUnitPrices(UnitPrice.newBuilder().setMeter(METER).setPrice("1"))
                  .build());
      default ->
          Write.of(
              ORG,
              id,
              Transactions.APPLY,
              TransactionRequest.newBuilder()
                  .addOperations(
                      sampler.sampleBoolean(0.3)
                          ? operation.setDelete(true)
                          : operation.setPutJson(Integer.toString(requestCount)))
                  .build());
    };
  }

  private void submitWrite(Write<?> write, Consumer<Response> callback) {
    submitRequest(Messages.encodeWrite(write), callback);
  }

  private void submitRequest(Request request, Consumer<Response> callback) {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (!replicas.isEmpty()) {
      cluster.submitRequest(
          sampler.sampleElement(replicas),
          request.getOperation(),
          request,
          WRITE_TIMEOUT,
          callback);
    }
  }

  private void readState(Consumer<String> callback) {
    submitRequest(
        Messages.encodeQuery(ORG, SNAPSHOT, Empty.INSTANCE),
        response -> {
          if (response.getStatus() == Status.STATUS_READ) {
            String state = response.getResult().toStringUtf8();
            check(state.endsWith(": 0"), "restore: version %d is %s", response.getVersion(), state);
            statesByVersion.put(response.getVersion(), state);
            callback.accept(state);
          }
        });
  }

  private void checkPastState(long version, Predicate<String> isExpected) {
    history.awaitRead(
        PastStates.queryAt(
            history.getReader(), ORG, PastPoint.ofVersion(version), SNAPSHOT, Empty.INSTANCE),
        (result, failure) -> {
          if (result == null) {
            history.checkFailure(ORG, requireNonNull(failure), true, false);
          } else {
            check(
                result.version() == version && isExpected.test(result.requireValue()),
                "restore: the read of version %d gets %s",
                version,
                result);
          }
        });
  }

  private void restoreVersion(long version) {
    Restoration.Submitter submitter =
        write -> {
          var result = new CompletableFuture<WriteResult<Long>>();
          if (!isStopped) {
            world.schedule(
                0,
                () ->
                    submitWrite(
                        write,
                        response ->
                            result.complete(Messages.decodeWriteResult(response, Codec.LONG))));
          }
          return result;
        };
    String firstLine = requireNonNull(statesByVersion.get(version)).split("\n", -1)[0] + "\n";
    history.awaitRead(
        Restoration.restoreOrganization(
            history.getReader(), submitter, ORG, PastPoint.ofVersion(version)),
        (restoration, failure) -> {
          if (restoration != null) {
            checkPastState(restoration.position().version(), state -> state.startsWith(firstLine));
          } else if (!(failure instanceof RejectedException rejection)
              || rejection.getCode().equals(ErrorCodes.HISTORY_UNAVAILABLE)
              || rejection.getCode().equals(ErrorCodes.COMMAND_FAILED)) {
            history.checkFailure(ORG, requireNonNull(failure), true, false);
          }
        });
  }

  /** Sends all events again. No fault may be active. */
  void checkFinalState() {
    Map<Integer, Status> statusesByIndex = new HashMap<>();
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (statusesByIndex.size() < events.size()) {
      check(world.getNanos() < deadlineNanos, "restore: the events are not saved in %s", TIMEOUT);
      for (int index = 0; index < events.size(); index++) {
        int eventIndex = index;
        if (!statusesByIndex.containsKey(index)) {
          submitWrite(
              createEventWrite(index),
              response -> {
                if (response.getStatus() != Status.STATUS_UNAVAILABLE
                    && response.getStatus() != Status.STATUS_UNKNOWN) {
                  statusesByIndex.put(eventIndex, response.getStatus());
                }
              });
        }
      }
      world.runUntil(() -> statusesByIndex.size() == events.size(), WRITE_TIMEOUT);
    }
    List<String> states = new ArrayList<>();
    while (states.isEmpty()) {
      check(world.getNanos() < deadlineNanos, "restore: no read succeeds in %s", TIMEOUT);
      readState(states::add);
      world.runUntil(() -> !states.isEmpty(), WRITE_TIMEOUT);
    }
    String state = states.get(0);
    collectedNumbersById.forEach(
        (id, number) ->
            check(
                state.contains("\n" + id + " #" + number + " "),
                "restore: the collected invoice %s is not in %s",
                id,
                state));
    // A jump of the clocks can put the events outside their window.
    if (!statusesByIndex.containsValue(Status.STATUS_REJECTED)) {
      long total = (long) events.size() * (events.size() + 1) / 2;
      check(
          Long.parseLong(state.split("[ \n]", -1)[0]) == total,
          "restore: expected the total %d in %s",
          total,
          state);
      checkRecordedEvents(state, total);
    }
  }

  private void checkRecordedEvents(String state, long total) {
    var filter = new EventFilter(null, null, null);
    HistoryReader reader = history.getReader();
    checkRead(
        EventListing.readPage(reader, ORG, filter, null, null, Integer.MAX_VALUE),
        page ->
            page.events().size() == events.size()
                && page.events().stream().map(RecordedEvent::event).toList().containsAll(events));
    checkRead(
        UsageWindows.readWindows(
            reader,
            ORG,
            PastPoint.LATEST,
            new UsageWindows.Request(filter, WindowSize.HOUR, ZoneOffset.UTC)),
        windows ->
            total
                == windows.stream()
                    .flatMap(window -> window.quantities().values().stream())
                    .mapToLong(BigDecimal::longValueExact)
                    .sum());
    // The listing fails unless its events add up to the invoice's line.
    state
        .lines()
        .filter(line -> line.contains(" #"))
        .forEach(
            line ->
                checkRead(
                    EventListing.readPage(
                        reader, ORG, filter, line.split(" ", -1)[0], null, Integer.MAX_VALUE),
                    page -> page.nextCursor() == null));
  }

  private <T> void checkRead(CompletableFuture<QueryResult<T>> read, Predicate<T> isExpected) {
    boolean[] isDone = {false};
    history.awaitRead(
        read,
        (result, failure) -> {
          isDone[0] = true;
          if (result == null) {
            history.checkFailure(ORG, requireNonNull(failure), false, false);
          } else {
            check(isExpected.test(result.requireValue()), "restore: unexpected %s", result);
          }
        });
    world.waitUntil(() -> isDone[0], TIMEOUT);
  }
}
