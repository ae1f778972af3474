package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of a sealed log are on the heap only while a reservation covers them. */
@Tag("slow")
class RecoveryMemoryTest {
  private static final int MEMORY_BYTES = 64 << 20;
  private static final int KEY_COUNT = 300;
  private static final long VALUE_BYTES = 20_000;

  private static final Command<Long, Long> PUT_VALUE =
      Command.of(
          "put_value",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, byteCount) -> {
            transaction.put("value", new byte[Math.toIntExact(byteCount)]);
            return 0L;
          });
  private static final Application APPLICATION =
      Application.newBuilder().addCommand(PUT_VALUE).build();

  private final GoldenBucket bucket = new GoldenBucket(1);

  @Test
  void freesTheOffersOfAClosedLogWhileItsHeadPutIsPending() {
    SimulatedReplica holder = startReplica("a");
    List<SimulatedReplica> survivors = List.of(startReplica("b"), startReplica("c"));
    bucket.world.runFor(Duration.ofSeconds(10));
    writeKeys(holder);
    List<WeakReference<Offer>> offers = new ArrayList<>();
    bucket
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              for (Offer offer : message.getOwnership().getOffersList()) {
                offers.add(new WeakReference<>(offer));
              }
              return false;
            });
    List<HeldRequest> headPuts = survivors.stream().map(this::holdHeadPut).toList();
    holder.getProcess().crash();
    bucket.world.waitUntil(
        () -> headPuts.stream().allMatch(HeldRequest::isCaptured), GoldenBucket.TIMEOUT);
    assertThat(countReachableOffers(offers)).isGreaterThan(20);

    for (SimulatedReplica survivor : survivors) {
      bucket.world.getStore().disconnectClient(survivor.getAddress());
      survivor.abandonLog();
    }
    bucket.world.runFor(Duration.ofSeconds(2));

    assertThat(countReachableOffers(offers)).isLessThanOrEqualTo(headPuts.size());
  }

  @Test
  void readsOnlyAsManyRecordsAsItCanReserve() {
    SimulatedReplica holder = startReplica("a");
    writeKeys(holder);
    holder.getProcess().crash();
    HeldRequest runGet =
        bucket
            .world
            .getStore()
            .holdNext(request -> request.isGet(ObjectNames.getRunPrefix(holder.getLogId())));
    SimulatedReplica successor = startReplica("b");
    MemoryBudget memory = successor.getMemoryBudget();
    long workLimitBytes = memory.getWorkLimitBytes();
    // A batch must leave 30% of the work limit free, so 20% remain for it.
    memory
        .getAccount("other_work", MemoryBudget.Priority.REQUEST)
        .createReservation()
        .resize(workLimitBytes / 2);
    bucket.world.waitUntil(runGet::isCaptured, GoldenBucket.TIMEOUT);
    runGet.release();
    MemoryBudget.Account batches =
        memory.getAccount("recoveries", MemoryBudget.Priority.LOAD).getLargeItemAccount();
    AtomicLong peakBytes = new AtomicLong();

    bucket.world.waitUntil(
        () -> {
          peakBytes.accumulateAndGet(batches.getHeldBytes(), Math::max);
          return successor.getHeldKeyCount() == KEY_COUNT;
        },
        Duration.ofMinutes(2));

    assertThat(peakBytes.get()).isBetween(workLimitBytes / 10, workLimitBytes / 5);
    assertThat(batches.getHeldBytes()).isZero();
  }

  @Test
  void boundsTheGapsOfTheRangesThatAreBeingRead() {
    SimulatedReplica holder = startReplica("a");
    writeKeys(holder);
    holder.getProcess().crash();
    SimulatedProcess process = bucket.world.startProcess("reader");
    AtomicLong runningBytes = new AtomicLong();
    AtomicLong peakBytes = new AtomicLong();
    ObjectStore measuredStore =
        new ForwardingObjectStore(process.getStore()) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            peakBytes.accumulateAndGet(runningBytes.addAndGet(request.length()), Math::max);
            super.get(
                request,
                result -> {
                  runningBytes.addAndGet(-request.length());
                  callback.accept(result);
                });
          }
        };
    List<RecordQuery> queries =
        IntStream.range(0, KEY_COUNT / 2)
            .mapToObj(index -> new RecordQuery("org-" + 2 * index, 1, 0))
            .toList();
    List<LogReader.Result> results = new ArrayList<>();

    new LogReader(holder.getLogId(), new StoreClient(measuredStore, process, () -> true))
        .readRecords(queries, results::add);
    bucket.world.waitUntil(() -> !results.isEmpty(), GoldenBucket.TIMEOUT);

    var records = (LogReader.Records) results.get(0);
    assertThat(queries).allMatch(query -> !records.getDeltas(query.key()).isEmpty());
    assertThat(peakBytes.get()).isLessThan(queries.size() * VALUE_BYTES + (1 << 20));
  }

  @Test
  void reservesTheRecordsOfTakeoversThatWaitForAFailingRun() {
    SimulatedReplica holder = startReplica("a");
    writeKeys(holder);
    holder.getProcess().crash();
    failRecordReads(holder);
    SimulatedReplica successor = startReplica("b");

    bucket.world.runFor(Duration.ofSeconds(70));

    assertThat(
            successor
                .getMemoryBudget()
                .getAccount("takeovers", MemoryBudget.Priority.LOAD)
                .getHeldBytes())
        .isGreaterThan(KEY_COUNT * VALUE_BYTES / 2);
    bucket.world.getStore().setFaultSelector(request -> StoreFault.NONE);
    bucket.world.waitUntil(() -> successor.getHeldKeyCount() == KEY_COUNT, Duration.ofMinutes(1));
  }

  @Test
  void createsKeysWhileTakeoversOfAFailingRunFillTheirAccount() {
    SimulatedReplica holder = startReplica("a");
    int keyCount = 3000;
    writeKeys(holder, keyCount, 3000);
    holder.getProcess().crash();
    failRecordReads(holder);

    assertCreatesKeysDuringFault(keyCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {12 << 20, MEMORY_BYTES})
  void createsKeysWhileRequestsWaitForAFailingRun(int memoryBytes) {
    SimulatedReplica holder = startReplica("a");
    writeKeys(holder, KEY_COUNT, 3000);
    holder.getProcess().crash();
    failRecordReads(holder);
    SimulatedReplica successor = bucket.startReplica("b", memoryBytes, APPLICATION);
    bucket.world.runFor(Duration.ofSeconds(10));
    MemoryBudget memory = successor.getMemoryBudget();
    MemoryBudget.Account requests = memory.getAccount("requests", MemoryBudget.Priority.REQUEST);

    int newKeyCount = 50;
    for (int step = 0; step < newKeyCount; step++) {
      for (int index = 0; index < KEY_COUNT; index++) {
        var write = Write.of("org-" + index, RequestId.of("id-" + step), PUT_VALUE, 1L);
        GoldenBucket.startRequest(
            successor, Messages.encodeWrite(write), Duration.ofSeconds(10), response -> {});
        bucket.world.runFor(Duration.ofMillis(1));
      }
      writeKey(successor, "new-" + step, 1);
      assertThat(requests.getHeldBytes()).isLessThan(memory.getWorkLimitBytes() / 3);
    }

    bucket.world.getStore().setFaultSelector(request -> StoreFault.NONE);
    bucket.world.waitUntil(
        () -> successor.getHeldKeyCount() == KEY_COUNT + newKeyCount, Duration.ofMinutes(1));
  }

  @Test
  void createsKeysWhileTakeoversWithFailingHeadPutsFillTheirAccount() {
    SimulatedReplica holder = startReplica("a");
    int keyCount = 1000;
    writeKeys(holder, keyCount, 4000);
    holder.getProcess().crash();
    Set<String> headNames = new HashSet<>(bucket.objects.keySet());
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request ->
                request.isPut(ObjectNames.HEAD_PREFIX) && headNames.contains(request.name())
                    ? StoreFault.FAIL
                    : StoreFault.NONE);

    assertCreatesKeysDuringFault(keyCount);
  }

  private void assertCreatesKeysDuringFault(int keyCount) {
    SimulatedReplica successor = bucket.startReplica("b", 12 << 20, APPLICATION);
    bucket.world.runFor(Duration.ofSeconds(70));

    int newKeyCount = 10;
    for (int index = 0; index < newKeyCount; index++) {
      long startNanos = bucket.world.getNanos();
      writeKey(successor, "new-" + index, 1);
      assertThat(Duration.ofNanos(bucket.world.getNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(2));
      bucket.world.runFor(Duration.ofSeconds(1));
    }

    bucket.world.getStore().setFaultSelector(request -> StoreFault.NONE);
    bucket.world.waitUntil(
        () -> successor.getHeldKeyCount() == keyCount + newKeyCount, Duration.ofMinutes(1));
  }

  /** Fails each get of a run of {@code holder} after the first, which reads the index. */
  private void failRecordReads(SimulatedReplica holder) {
    String runPrefix = ObjectNames.getRunPrefix(holder.getLogId());
    Set<String> indexedRunNames = new HashSet<>();
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request ->
                request.isGet(runPrefix) && !indexedRunNames.add(request.name())
                    ? StoreFault.FAIL
                    : StoreFault.NONE);
  }

  private SimulatedReplica startReplica(String name) {
    return bucket.startReplica(name, MEMORY_BYTES, APPLICATION);
  }

  private void writeKeys(SimulatedReplica replica) {
    writeKeys(replica, KEY_COUNT, VALUE_BYTES);
  }

  private void writeKeys(SimulatedReplica replica, int keyCount, long valueBytes) {
    for (int index = 0; index < keyCount; index++) {
      writeKey(replica, "org-" + index, valueBytes);
    }
  }

  private void writeKey(SimulatedReplica replica, String key, long valueBytes) {
    var write = Write.of(key, RequestId.of("id"), PUT_VALUE, valueBytes);
    assertThat(bucket.submitRequest(replica, Messages.encodeWrite(write)).getStatus())
        .isEqualTo(Status.STATUS_SAVED);
  }

  private HeldRequest holdHeadPut(SimulatedReplica replica) {
    return bucket
        .world
        .getStore()
        .holdNext(
            request ->
                request.isPut(ObjectNames.HEAD_PREFIX)
                    && request.clientAddress().equals(replica.getAddress()));
  }

  private static long countReachableOffers(List<WeakReference<Offer>> offers) {
    System.gc();
    return offers.stream().filter(offer -> offer.get() != null).count();
  }
}
