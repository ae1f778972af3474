package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.ThreadMXBean;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.NameRange;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.PendingWork;
import io.orgledger.internal.proto.PendingWorkPage;
import io.orgledger.internal.proto.PendingWorkRequest;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys and their writes are counted by the heap that they take, on every path to a holder. */
@Tag("slow")
class HeapAccountingTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int DEFAULT_MEMORY_BYTES = 320 * MEGABYTE;
  private static final int BATCH_ENTRY_COUNT = 1000;
  private static final int READ_VALUE_COUNT = 4;

  private static final Command<Long, Long> PUT_BATCH =
      createCommand(
          "put_batch",
          (transaction, batchIndex) -> {
            for (int index = 0; index < BATCH_ENTRY_COUNT; index++) {
              transaction.put(index + "/" + batchIndex, new byte[1]);
            }
          });
  private static final Command<Long, Long> PUT_VALUE =
      createCommand(
          "put_value",
          (transaction, byteCount) ->
              transaction.put("value-" + transaction.add("count", 1), new byte[(int) byteCount]));
  private static final Command<Long, Long> READ_VALUES =
      createCommand(
          "read_values",
          (transaction, valueCount) -> {
            for (int number = 1; number <= valueCount; number++) {
              assertThat(transaction.get("value-" + number)).isNotNull();
            }
          });
  private static final Command<Long, Long> READ_AND_PUT =
      createCommand(
          "read_and_put",
          (transaction, valueCount) -> {
            READ_VALUES.execute(transaction, valueCount);
            transaction.put("result", new byte[2 * MEGABYTE]);
          });
  private static final Command<Long, Long> SET_TIMER =
      createCommand(
          "set_timer",
          (transaction, dueMillis) ->
              transaction.setTimer(
                  "timer",
                  Instant.ofEpochMilli(dueMillis),
                  READ_VALUES,
                  transaction.add("count", 0)));
  private static final Command<Long, Long> SCHEDULE_PUT =
      createCommand(
          "schedule_put",
          (transaction, byteCount) ->
              transaction.setTimerAfter("timer", Duration.ofSeconds(1), PUT_VALUE, byteCount));
  private static final Command<byte[], Long> IGNORE_BYTES =
      Command.of("ignore_bytes", 1, Codec.BYTES, Codec.LONG, (transaction, input) -> 0L);
  private static final Command<Long, Long> SET_LARGE_TIMER =
      createCommand(
          "set_large_timer",
          (transaction, byteCount) ->
              transaction.setTimerAfter(
                  "timer-" + transaction.add("count", 1),
                  Duration.ofDays(1),
                  IGNORE_BYTES,
                  new byte[(int) byteCount]));
  private static final Command<Long, Long> LIST_TIMERS =
      createCommand(
          "list_timers",
          (transaction, limit) -> transaction.listTimers(NameRange.ALL, (int) limit));
  private static final Application APPLICATION =
      Application.newBuilder()
          .addCommand(PUT_BATCH)
          .addCommand(PUT_VALUE)
          .addCommand(READ_VALUES)
          .addCommand(READ_AND_PUT)
          .addCommand(SET_TIMER)
          .addCommand(SCHEDULE_PUT)
          .addCommand(IGNORE_BYTES)
          .addCommand(SET_LARGE_TIMER)
          .addCommand(LIST_TIMERS)
          .addQuery(PendingWork.QUERY)
          .build();

  private final GoldenBucket bucket = new GoldenBucket(1);
  private int requestCount;

  @Test
  void refusesSmallEntriesBeforeTheirHeapExceedsTheBudget() {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    failPagePuts(ObjectNames.PAGE_PREFIX);

    int savedCount = 0;
    while (savedCount < 400 && trySave(replica, "org-" + savedCount % 2, PUT_BATCH, savedCount)) {
      savedCount++;
    }

    long workLimitBytes = replica.getMemoryBudget().getWorkLimitBytes();
    assertThat(replica.getMetric("state_memory_bytes"))
        .isBetween(workLimitBytes / 4, workLimitBytes);
    bucket.world.getStore().heal();
    bucket.world.runFor(Duration.ofSeconds(10));
    assertThat(replica.getMemoryBudget().getReservedBytes()).isZero();
    assertThat(trySave(replica, "org-0", PUT_BATCH, savedCount)).isTrue();
  }

  @Test
  void firesSmallTimerWhileTheSizeProbesOfOthersFail() {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request ->
                request.isPut(ObjectNames.PROBE_PREFIX)
                        && request.name().length() == ObjectNames.PROBE_PREFIX.length() + 16
                    ? StoreFault.FAIL
                    : StoreFault.NONE);
    for (int index = 0; index < 64; index++) {
      assertThat(trySave(replica, "large-" + index, SCHEDULE_PUT, 700_000)).isTrue();
    }
    bucket.world.runFor(Duration.ofSeconds(2));
    assertThat(trySave(replica, "small", SCHEDULE_PUT, 1)).isTrue();
    long savedWriteCount = replica.getMetric("saved_writes_total");

    bucket.world.runFor(Duration.ofSeconds(2));

    assertThat(replica.getMetric("saved_writes_total")).isEqualTo(savedWriteCount + 1);
    bucket.world.getStore().heal();
    bucket.world.waitUntil(
        () -> replica.getMetric("saved_writes_total") == savedWriteCount + 65,
        Duration.ofMinutes(1));
  }

  @Test
  void replaysManySmallEntriesInBoundedEvents() {
    SimulatedReplica holder = startReplica("a", DEFAULT_MEMORY_BYTES);
    failPagePuts(ObjectNames.PAGE_PREFIX);
    for (int index = 0; index < 280; index++) {
      assertThat(trySave(holder, "org", PUT_BATCH, index)).isTrue();
    }
    holder.getProcess().crash();
    bucket.world.getStore().heal();

    SimulatedReplica successor = startReplica("b", DEFAULT_MEMORY_BYTES);
    List<Response> responses = new ArrayList<>();
    GoldenBucket.startRequest(
        successor, createWrite("org", PUT_VALUE, 1), GoldenBucket.TIMEOUT, responses::add);
    // Allocation measures the work of an event, whatever the load of the machine.
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] previousBytes = {threads.getCurrentThreadAllocatedBytes()};
    bucket.world.waitUntil(
        () -> {
          assertThat(threads.getCurrentThreadAllocatedBytes() - previousBytes[0])
              .isLessThan(48 * MEGABYTE);
          previousBytes[0] = threads.getCurrentThreadAllocatedBytes();
          return !responses.isEmpty() && successor.getMetric("checkpoints_total") > 0;
        },
        Duration.ofMinutes(1));

    assertThat(responses.get(0).getVersion()).isEqualTo(281);
  }

  @Test
  void boundsTheHeadOverSeveralTakeoversWithoutACheckpoint() {
    failPagePuts(ObjectNames.PAGE_PREFIX);
    int savedCount = 0;
    for (String name : List.of("a", "b", "c")) {
      SimulatedReplica holder = startReplica(name, DEFAULT_MEMORY_BYTES);
      for (int index = 0; index < 4; index++) {
        savedCount += trySave(holder, "org", PUT_VALUE, 6_500_000) ? 1 : 0;
      }
      assertThat(bucket.objects.get(ObjectNames.getHeadName("org")).body().size())
          .isLessThan(32 * MEGABYTE);
      holder.getProcess().crash();
    }

    SimulatedReplica last = startReplica("d", DEFAULT_MEMORY_BYTES);
    assertThat(savedCount).isEqualTo(4);
    assertThat(trySave(last, "org", READ_VALUES, savedCount)).isTrue();
  }

  @Test
  void readsLargeHeadsAndRecordsOneAtATime() {
    failPagePuts(ObjectNames.PAGE_PREFIX);
    for (String name : List.of("a", "b")) {
      SimulatedReplica holder = startReplica(name, DEFAULT_MEMORY_BYTES);
      for (int index = 0; index < 3; index++) {
        assertThat(trySave(holder, "org-" + index, PUT_VALUE, 3 * MEGABYTE)).isTrue();
      }
      holder.getProcess().crash();
    }
    // The first check keeps its head while it cannot read the log.
    Map<String, Integer> getCountsByHead = new HashMap<>();
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request -> {
              if (request.isGet(ObjectNames.HEAD_PREFIX)) {
                getCountsByHead.merge(request.name(), 1, Integer::sum);
              }
              return request.isGet(ObjectNames.LOG_PREFIX) && !getCountsByHead.isEmpty()
                  ? StoreFault.FAIL
                  : StoreFault.NONE;
            });
    List<Object> findings = new ArrayList<>();
    boolean[] finished = {false};

    bucket.startFsck(false, findings::add, () -> finished[0] = true);
    bucket.world.runFor(Duration.ofSeconds(10));

    assertThat(getCountsByHead.values()).hasSize(3).filteredOn(count -> count > 1).hasSize(1);
    bucket.world.getStore().heal();
    bucket.world.waitUntil(() -> finished[0], Duration.ofMinutes(1));
  }

  @Test
  void servesOtherKeysWhileTheCheckpointsOfSomeNeverComplete() {
    SimulatedReplica replica = startReplica("a", DEFAULT_MEMORY_BYTES);
    List<String> keys = List.of("stalled-0", "stalled-1", "stalled-2");
    failPagePuts(keys.stream().map(ObjectNames::getPagePrefix).toArray(String[]::new));
    for (int byteCount : new int[] {2_000_000, 50_000}) {
      for (String key : keys) {
        while (trySave(replica, key, PUT_VALUE, byteCount)) {}
      }
    }

    for (int index = 0; index < READ_VALUE_COUNT; index++) {
      assertThat(trySave(replica, "healthy", PUT_VALUE, 100_000)).isTrue();
    }
    assertThat(trySave(replica, "healthy", SET_TIMER, bucket.world.getWallMillis())).isTrue();
    bucket.world.waitUntil(() -> replica.getMetric("keys_with_timers") == 0, Duration.ofSeconds(5));
  }

  @Test
  void firesLargeTimerWhileRequestsOfAnotherKeyAwaitACheckpoint() {
    SimulatedReplica replica = startReplica("a", DEFAULT_MEMORY_BYTES);
    failPagePuts(ObjectNames.getPagePrefix("stalled"));
    assertThat(trySave(replica, "stalled", SCHEDULE_PUT, 1)).isTrue();
    assertThat(trySave(replica, "stalled", PUT_VALUE, 7_000_000)).isTrue();
    assertThat(trySave(replica, "healthy", SCHEDULE_PUT, 200_000)).isTrue();

    bucket.world.runFor(Duration.ofSeconds(5));

    assertThat(replica.getMetric("timers_fired_total")).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(message = "the read and the write in one request")
  void savesLargeWriteThatReadsNearTheLimit() {
    SimulatedReplica replica = startReplica("a", 80 * MEGABYTE);
    int valueCount = 36;
    for (int index = 0; index < valueCount; index++) {
      assertThat(trySave(replica, "org", PUT_VALUE, MEGABYTE)).isTrue();
      bucket.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(trySave(replica, "org", READ_VALUES, valueCount)).isTrue();
    assertThat(trySave(replica, "org", READ_AND_PUT, 0)).isTrue();
    bucket.world.runFor(Duration.ofSeconds(10));

    assertThat(
            IntStream.range(0, 3)
                .anyMatch(attempt -> trySave(replica, "org", READ_AND_PUT, valueCount)))
        .as("the read and the write in one request")
        .isTrue();
  }

  @Test
  void limitsTheBacklogOfLargeTimersToATenth() {
    SimulatedReplica replica = startReplica("a", DEFAULT_MEMORY_BYTES);
    failPagePuts(ObjectNames.PAGE_PREFIX);
    for (int index = 0; index < 30; index++) {
      assertThat(trySave(replica, "org-" + index, SCHEDULE_PUT, MEGABYTE)).isTrue();
    }
    bucket.world.runFor(Duration.ofSeconds(5));

    // A logged byte counts as three bytes of heap.
    long limitBytes = replica.getMemoryBudget().getWorkLimitBytes() / 10 / 3;
    assertThat(replica.getMetric("log_bytes")).isBetween(limitBytes / 2, limitBytes + MEGABYTE);
    bucket.world.getStore().heal();
    bucket.world.waitUntil(
        () -> replica.getMetric("timers_fired_total") == 30, Duration.ofMinutes(1));
  }

  @Test
  void servesOtherKeysWhileTheCheckpointsOfManyNeverComplete() {
    assertHealthyKeyIsServed(ObjectNames::getPagePrefix);
  }

  @Test
  void servesOtherKeysWhileTheHeadPutsOfManyFail() {
    assertHealthyKeyIsServed(ObjectNames::getHeadName);
  }

  @Test
  void servesHeldKeyWhileFurtherKeysWithFailingHeadPutsWrite() {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "stalled-" + index).toList();
    keys.forEach(key -> trySave(replica, key, PUT_VALUE, 1));
    assertThat(trySave(replica, "healthy", PUT_VALUE, 1)).isTrue();
    failPagePuts(keys.stream().map(ObjectNames::getHeadName).toArray(String[]::new));
    for (String key : keys) {
      trySave(replica, key, PUT_VALUE, 600_000);
      bucket.world.runFor(Duration.ofSeconds(1));
    }

    // This attempt starts a put of the key's head.
    trySave(replica, "healthy", PUT_VALUE, 1_000_000);
    bucket.world.runFor(Duration.ofSeconds(1));

    assertThat(trySave(replica, "healthy", PUT_VALUE, 1_000_000)).isTrue();
  }

  @Test
  void keepsTheWritesOfCheckpointsWithoutPagesAfterACrash() {
    SimulatedReplica holder = startReplica("a", 64 * MEGABYTE);
    List<String> keys = IntStream.range(0, 13).mapToObj(index -> "failing-" + index).toList();
    List<Request> writes = keys.stream().map(key -> createWrite(key, PUT_VALUE, 600_000)).toList();
    failPagePuts(ObjectNames.PAGE_PREFIX);
    for (Request write : writes) {
      assertThat(bucket.submitRequest(holder, write).getStatus()).isEqualTo(Status.STATUS_SAVED);
      bucket.world.runFor(Duration.ofSeconds(3));
    }
    assertThat(holder.getMetric("checkpoints_total")).isPositive();
    keys.forEach(key -> assertThat(trySave(holder, key, PUT_VALUE, 1)).isTrue());
    holder.getProcess().crash();

    SimulatedReplica successor = startReplica("b", DEFAULT_MEMORY_BYTES);

    assertKeysRecover(successor, keys, 2);
    assertThat(writes)
        .allSatisfy(
            write -> assertThat(bucket.submitRequest(successor, write).getVersion()).isEqualTo(1));
  }

  @Test
  void takesOverAHealthyKeyWhileTheHeadPutsOfLargeKeysFail() {
    SimulatedReplica holder = startReplica("a", DEFAULT_MEMORY_BYTES);
    List<String> keys = List.of("failing-0", "failing-1", "failing-2", "failing-3");
    keys.forEach(key -> assertThat(trySave(holder, key, PUT_VALUE, 1)).isTrue());
    failPagePuts(keys.stream().map(ObjectNames::getHeadName).toArray(String[]::new));
    keys.forEach(key -> assertThat(trySave(holder, key, PUT_VALUE, 2_000_000)).isTrue());
    assertThat(trySave(holder, "healthy", PUT_VALUE, 100_000)).isTrue();

    SimulatedReplica successor = replaceHolder(holder, keys, ObjectNames::getHeadName);

    assertThat(trySave(successor, "healthy", READ_VALUES, 1)).isTrue();
    assertKeysRecover(successor, keys, 2);
  }

  @Test
  void takesOverAHealthyKeyWhileOthersCannotCheckpointTheirCarriedWrites() {
    SimulatedReplica holder = startReplica("a", DEFAULT_MEMORY_BYTES);
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "failing-" + index).toList();
    failPagePuts(ObjectNames.PAGE_PREFIX);
    keys.forEach(key -> assertThat(trySave(holder, key, PUT_VALUE, 2_000_000)).isTrue());
    assertThat(trySave(holder, "healthy", PUT_VALUE, 2_000_000)).isTrue();

    SimulatedReplica successor = replaceHolder(holder, keys, ObjectNames::getPagePrefix);

    assertThat(trySave(successor, "healthy", READ_VALUES, 1)).isTrue();
    // Each load unloads another failing key, with its logged write.
    for (String key : keys) {
      bucket.world.runFor(Duration.ofSeconds(3));
      assertThat(trySave(successor, key, PUT_VALUE, 1)).as(key).isTrue();
    }
    assertKeysRecover(successor, keys, 2);
  }

  @Test
  void firesTheTimersOfKeysWhoseCheckpointsWereAbandoned() {
    SimulatedReplica replica = startReplica("a", DEFAULT_MEMORY_BYTES);
    long dueMillis = bucket.world.getWallMillis() + Duration.ofSeconds(50).toMillis();
    failPagePuts(ObjectNames.PAGE_PREFIX);
    for (int index = 0; index < 14; index++) {
      assertThat(trySave(replica, "org-" + index, SET_TIMER, dueMillis)).isTrue();
      assertThat(trySave(replica, "org-" + index, PUT_VALUE, 3_000_000)).isTrue();
      bucket.world.runFor(Duration.ofSeconds(3));
    }
    assertThat(replica.getMetric("keys_with_timers")).isEqualTo(14);

    bucket.world.runFor(
        Duration.ofMillis(dueMillis - bucket.world.getWallMillis()).plusSeconds(20));

    assertThat(replica.getMetric("timers_fired_total")).isEqualTo(14);
  }

  private enum TakeoverExit {
    EXPIRED_CALLS,
    CORRUPT_HEAD,
    DRAIN
  }

  @ParameterizedTest
  @EnumSource
  void servesKeysWhoseAbandonedHeadPutsLandLate(TakeoverExit exit) {
    SimulatedReplica holder = startReplica("a", DEFAULT_MEMORY_BYTES);
    List<SimulatedReplica> survivors =
        List.of(startReplica("b", DEFAULT_MEMORY_BYTES), startReplica("c", DEFAULT_MEMORY_BYTES));
    bucket.world.runFor(Duration.ofSeconds(10));
    List<String> allKeys = IntStream.range(0, 24).mapToObj(index -> "org-" + index).toList();
    allKeys.forEach(key -> assertThat(trySave(holder, key, PUT_VALUE, 100_000)).isTrue());
    List<String> keys = allKeys.stream().filter(holder::holdsKey).toList();
    List<String> headNames = keys.stream().map(ObjectNames::getHeadName).toList();
    assertThat(keys).isNotEmpty();
    // Without offers, only the calls keep a takeover running.
    bucket
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);
    holder.getProcess().crash();
    var latePuts =
        headNames.stream()
            .map(name -> bucket.world.getStore().holdNext(request -> request.isPut(name)))
            .toList();
    failPagePuts(headNames.toArray(String[]::new));
    bucket.world.runFor(Duration.ofSeconds(5));
    for (String key : keys) {
      GoldenBucket.startRequest(
          survivors.get(0),
          createWrite(key, READ_VALUES, 1),
          Duration.ofSeconds(5),
          response -> {});
    }
    bucket.world.runFor(Duration.ofSeconds(20));
    if (exit == TakeoverExit.CORRUPT_HEAD) {
      var originalObjects = new HashMap<>(bucket.objects);
      originalObjects.keySet().retainAll(headNames);
      headNames.forEach(name -> bucket.putObject(name, ByteString.copyFromUtf8("damaged")));
      bucket.world.runFor(Duration.ofSeconds(10));
      bucket.objects.putAll(originalObjects);
    }
    SimulatedReplica restarted = startReplica("a", DEFAULT_MEMORY_BYTES);
    if (exit == TakeoverExit.DRAIN) {
      survivors.forEach(survivor -> survivor.drain(Duration.ofSeconds(20)));
    }
    bucket.world.runFor(Duration.ofSeconds(10));

    failPagePuts();
    latePuts.forEach(HeldRequest::release);
    bucket.world.getNetwork().heal();
    bucket.world.runFor(Duration.ofSeconds(10));

    keys.forEach(key -> assertThat(trySave(restarted, key, READ_VALUES, 1)).as(key).isTrue());
  }

  /** The successor tries all of {@code failingKeys} before it can read the key "healthy". */
  private SimulatedReplica replaceHolder(
      SimulatedReplica holder, List<String> failingKeys, UnaryOperator<String> getFailingPrefix) {
    holder.getProcess().crash();
    List<String> prefixes = failingKeys.stream().map(getFailingPrefix).toList();
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request ->
                request.isGet(ObjectNames.getHeadName("healthy"))
                        || prefixes.stream().anyMatch(request::isPut)
                    ? StoreFault.FAIL
                    : StoreFault.NONE);
    SimulatedReplica successor = startReplica("b", 64 * MEGABYTE);
    for (String key : failingKeys) {
      GoldenBucket.startRequest(
          successor, createWrite(key, READ_VALUES, 0), GoldenBucket.TIMEOUT, response -> {});
    }
    bucket.world.runFor(Duration.ofSeconds(20));
    failPagePuts(prefixes.toArray(String[]::new));
    return successor;
  }

  private void assertKeysRecover(SimulatedReplica replica, List<String> keys, int valueCount) {
    bucket.world.getStore().heal();
    bucket.world.runFor(Duration.ofSeconds(10));
    keys.forEach(
        key -> assertThat(trySave(replica, key, READ_VALUES, valueCount)).as(key).isTrue());
    bucket.world.waitUntil(
        () -> replica.getMemoryBudget().getReservedBytes() == 0, Duration.ofMinutes(2));
  }

  private void assertHealthyKeyIsServed(UnaryOperator<String> getFailingPrefix) {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    List<String> keys = IntStream.range(0, 24).mapToObj(index -> "stalled-" + index).toList();
    keys.forEach(key -> trySave(replica, key, PUT_VALUE, 1));
    failPagePuts(keys.stream().map(getFailingPrefix).toArray(String[]::new));
    keys.forEach(key -> trySave(replica, key, PUT_VALUE, 600_000));
    // An object counts as failing after a second.
    bucket.world.runFor(Duration.ofSeconds(3));

    assertThat(trySave(replica, "healthy", PUT_VALUE, 1_000_000))
        .as("the healthy key's write is saved")
        .isTrue();
  }

  @Test
  void refusesLargeWritesOnceACheckpointHasMetADamagedPage() {
    SimulatedReplica first = startReplica("a", DEFAULT_MEMORY_BYTES);
    assertThat(trySave(first, "org", PUT_VALUE, MEGABYTE)).isTrue();
    bucket.world.waitUntil(() -> first.getMetric("checkpoints_total") == 1, GoldenBucket.TIMEOUT);
    first.getProcess().crash();
    for (String name : List.copyOf(bucket.objects.keySet())) {
      if (name.startsWith(ObjectNames.PAGE_PREFIX)) {
        bucket.putObject(name, ByteString.copyFromUtf8("damaged"));
      }
    }
    SimulatedReplica second = startReplica("b", DEFAULT_MEMORY_BYTES);
    assertThat(trySave(second, "org", PUT_VALUE, MEGABYTE)).isTrue();
    bucket.world.runFor(Duration.ofSeconds(2));

    assertThat(trySave(second, "org", PUT_VALUE, MEGABYTE)).isFalse();
    assertThat(trySave(second, "org", PUT_VALUE, 10)).isTrue();
  }

  @Test
  void releasesTheMemoryOfALogThatHasEnded() {
    SimulatedReplica replica = startReplica("a", DEFAULT_MEMORY_BYTES);
    failPagePuts(ObjectNames.PAGE_PREFIX);
    assertThat(trySave(replica, "org", PUT_VALUE, MEGABYTE)).isTrue();
    assertThat(replica.getMemoryBudget().getReservedBytes()).isGreaterThan(MEGABYTE);

    bucket.world.getStore().disconnectClient(replica.getAddress());
    replica.abandonLog();
    bucket.world.runFor(Duration.ofSeconds(20));

    assertThat(replica.getMemoryBudget().getCacheLimitBytes()).isEqualTo(DEFAULT_MEMORY_BYTES);
    assertThat(replica.getMetric("state_memory_bytes")).isZero();
  }

  @Test
  void takesOverOnlyTheKeysThatFitUntilAnotherReplicaJoins() {
    SimulatedReplica holder = startReplica("a", DEFAULT_MEMORY_BYTES);
    List<String> keys =
        IntStream.range(0, 3000)
            .mapToObj(index -> "€".repeat(10) + "k".repeat(200) + index)
            .toList();
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      GoldenBucket.startRequest(
          holder, createWrite(keys.get(index), PUT_VALUE, 1), GoldenBucket.TIMEOUT, responses::add);
      bucket.world.runFor(Duration.ofMillis(2));
    }
    bucket.world.runFor(Duration.ofSeconds(2));
    assertThat(responses)
        .filteredOn(response -> response.getStatus() == Status.STATUS_SAVED)
        .hasSameSizeAs(keys);
    holder.getProcess().crash();

    SimulatedReplica survivor = startReplica("b", 4 * MEGABYTE);
    bucket.world.runFor(Duration.ofSeconds(400));

    assertThat(survivor.getHeldKeyCount()).isBetween(1500, 2500);
    String requestedKey =
        keys.stream().filter(key -> !survivor.holdsKey(key)).findFirst().orElseThrow();
    assertThat(trySave(survivor, requestedKey, READ_VALUES, 1)).isTrue();
    SimulatedReplica joiner = startReplica("c", DEFAULT_MEMORY_BYTES);
    bucket.world.waitUntil(
        () -> survivor.getHeldKeyCount() + joiner.getHeldKeyCount() == keys.size(),
        Duration.ofMinutes(5));
  }

  @Test
  void keepsThePagesOfTimersWithinTheBudget() {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    long dueMillis = bucket.world.getWallMillis() + Duration.ofSeconds(100).toMillis();
    for (int index = 0; index < 10; index++) {
      for (int count = 0; count < READ_VALUE_COUNT; count++) {
        assertThat(trySave(replica, "org-" + index, PUT_VALUE, 1_000_000)).isTrue();
        bucket.world.runFor(Duration.ofSeconds(1));
      }
      assertThat(trySave(replica, "org-" + index, SET_TIMER, dueMillis)).isTrue();
    }
    MemoryBudget memory = replica.getMemoryBudget();
    MemoryBudget.Account account = memory.getAccount("due_work", MemoryBudget.Priority.BACKGROUND);

    bucket.world.waitUntil(
        () -> {
          assertThat(account.getHeldBytes()).isLessThan(memory.getWorkLimitBytes() / 3);
          return bucket.world.getWallMillis() > dueMillis
              && replica.getMetric("keys_with_timers") == 0;
        },
        Duration.ofMinutes(3));
  }

  @Test
  void reservesThePagesOfAMergeOfIds() {
    SimulatedReplica replica = bucket.startReplica("a", ClusterSettings.TINY);
    MemoryBudget.Account account =
        replica.getMemoryBudget().getAccount("id_merges", MemoryBudget.Priority.RECLAIM);

    for (int step = 2; step < 1000 && replica.getMetric("id_merges_running") == 0; step++) {
      bucket.submitStep(replica, "org", step);
    }

    assertThat(account.getHeldBytes()).isPositive();
    bucket.world.waitUntil(() -> account.getHeldBytes() == 0, GoldenBucket.TIMEOUT);
  }

  @Test
  void rejectsARequestAndFailsATimerThatReadMoreThanTheHeapAllows() {
    SimulatedReplica replica = startReplica("a", 64 * MEGABYTE);
    for (int index = 0; index < 15; index++) {
      assertThat(trySave(replica, "org", PUT_VALUE, 4_000_000)).isTrue();
      bucket.world.runFor(Duration.ofSeconds(2));
    }
    Request write = createWrite("org", READ_VALUES, 15);

    Response first = bucket.submitRequest(replica, write);
    Response retry = bucket.submitRequest(replica, write);

    assertThat(List.of(first, retry))
        .allSatisfy(
            response -> {
              assertThat(response.getErrorCode()).isEqualTo("limit_exceeded");
              assertThat(response.getVersion()).isEqualTo(16);
            });
    assertThat(trySave(replica, "org", SET_TIMER, bucket.world.getWallMillis())).isTrue();
    bucket.world.waitUntil(
        () -> replica.getMetric("timer_failures_total") > 0, GoldenBucket.TIMEOUT);
  }

  @Test
  void listsPendingTimersWhoseInputsExceedTheReadLimit() throws InvalidProtocolBufferException {
    SimulatedReplica replica = startReplica("a", 128 * MEGABYTE);
    saveLargeTimers(replica, 30);
    List<String> ids = new ArrayList<>();
    var request = PendingWorkRequest.newBuilder().setLimit(100);

    do {
      Response response =
          bucket.submitRequest(
              replica, Messages.encodeQuery("org", PendingWork.QUERY, request.build()));
      assertThat(response.getErrorMessage()).isEmpty();
      PendingWorkPage page = PendingWorkPage.parseFrom(response.getResult());
      assertThat(page.getItemsCount()).isLessThanOrEqualTo(4);
      page.getItemsList().forEach(item -> ids.add(item.getId()));
      request.setAfterId(page.getNextAfterId());
    } while (!request.getAfterId().isEmpty());

    assertThat(ids).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void rejectsAListingThatCopiesMoreThanTheReadLimitFromPagesAndLoggedWrites() {
    SimulatedReplica replica = startReplica("a", 128 * MEGABYTE);
    saveLargeTimers(replica, 18);
    assertThat(trySave(replica, "org", LIST_TIMERS, 18)).isTrue();
    failPagePuts(ObjectNames.PAGE_PREFIX);
    saveLargeTimers(replica, 4);

    assertThat(bucket.submitRequest(replica, createWrite("org", LIST_TIMERS, 30)).getErrorCode())
        .isEqualTo("limit_exceeded");
  }

  private void saveLargeTimers(SimulatedReplica replica, int timerCount) {
    for (int index = 0; index < timerCount; index++) {
      assertThat(trySave(replica, "org", SET_LARGE_TIMER, 1_500_000)).isTrue();
      bucket.world.runFor(Duration.ofSeconds(1));
    }
  }

  private static Command<Long, Long> createCommand(String name, ObjLongConsumer<Transaction> body) {
    return Command.of(
        name,
        1,
        Codec.LONG,
        Codec.LONG,
        (transaction, input) -> {
          body.accept(transaction, input);
          return 0L;
        });
  }

  private SimulatedReplica startReplica(String name, long memoryBytes) {
    return bucket.startReplica(name, memoryBytes, APPLICATION);
  }

  private void failPagePuts(String... prefixes) {
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request ->
                List.of(prefixes).stream().anyMatch(request::isPut)
                    ? StoreFault.FAIL
                    : StoreFault.NONE);
  }

  private Request createWrite(String key, Command<Long, Long> command, long input) {
    return Messages.encodeWrite(
        Write.of(key, RequestId.of("id-" + requestCount++), command, input));
  }

  /** Returns false if the write is refused as overloaded. */
  private boolean trySave(
      SimulatedReplica replica, String key, Command<Long, Long> command, long input) {
    Response response = bucket.submitRequest(replica, createWrite(key, command, input));
    assertThat(response.getErrorCode()).as(response.getErrorMessage()).isIn("", "overloaded");
    return response.getStatus() == Status.STATUS_SAVED;
  }
}
