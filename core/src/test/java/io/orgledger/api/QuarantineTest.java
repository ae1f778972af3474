package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.SCHEDULE;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.saveToAllKeys;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Invariants;
import io.orgledger.internal.direct.DirectQuarantine;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.quarantine.QuarantineObject;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Application code that blocks or stops the protocol thread. */
@Tag("slow")
class QuarantineTest {
  private static final String KEY = "acme";
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private final AtomicInteger runCount = new AtomicInteger();
  private final AtomicInteger deliveryCount = new AtomicInteger();
  private volatile Runnable fault = QuarantineTest::waitForInterrupt;

  private final Command<Empty, Empty> faulty =
      Command.of(
          "faulty",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.add("sum", 100);
            return runFault();
          });
  private final Query<Empty, Empty> faultyQuery =
      Query.of("faulty_query", 1, Codec.EMPTY, Codec.EMPTY, (view, none) -> runFault());
  private final Outbox<Empty, Empty> outbox =
      Outbox.<Empty, Empty>of(
              "mail", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> runFault())
          .withRetryPolicy(
              new Outbox.RetryPolicy(
                  Duration.ofSeconds(1), Duration.ofMillis(10), Duration.ofMillis(10), TIMEOUT));
  private final Command<Empty, Empty> setTimer =
      Command.of(
          "set_timer",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.setTimerAfter("timer", Duration.ofHours(1), faulty, none);
            return none;
          });
  private final Command<Empty, Empty> enqueue =
      Command.of(
          "enqueue",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.enqueue(outbox, "message", none);
            return none;
          });

  @AfterEach
  void closeCluster() {
    unblocked.complete(null);
    cluster.close();
  }

  @Test
  void timerThatIgnoresInterruptsBlocksAtMostTwoOfFiveReplicas() {
    fault = unblocked::join;
    for (int index = 0; index < 5; index++) {
      cluster.addReplica(this::addApplication);
    }
    saveToAllKeys(cluster.getReplica(0), ADD, 1L);
    save(cluster.getReplica(0), KEY, setTimer, Empty.INSTANCE);
    cluster.advanceClock(Duration.ofHours(1));

    waitUntil("the timer is postponed", () -> readLastErrors().startsWith(ErrorCodes.QUARANTINED));

    assertThat(runCount.get()).isBetween(1, 2);
    List<Replica> ready = cluster.getReplicas().stream().filter(Replica::isReady).toList();
    assertThat(ready).hasSize(5 - runCount.get());
    assertThat(save(ready.get(0), KEY, ADD, 1L)).isEqualTo(1);
    saveToAllKeys(ready.get(0), ADD, 1L);
    assertThat(ready.get(0).explain(KEY).join().requireValue().quarantine())
        .containsExactly(waitForItem("faulty"));
  }

  @Test
  void interruptedCommandHasNoEffectAndStaysQuarantinedAfterRestart() {
    Replica replica = addReplica();

    assertThat(submitFaulty(replica).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    assertThat(submitFaulty(replica).status()).isEqualTo(WriteResult.Status.UNAVAILABLE);
    assertThat(save(replica, KEY, ADD, 1L)).isEqualTo(1);
    assertThat(waitForItem("faulty").stack()).anyMatch(frame -> frame.contains("waitForInterrupt"));
    cluster.kill(replica);
    replica = addReplica();

    assertThat(submitFaulty(replica).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    assertThat(runCount).hasValue(1);
    fault = () -> {};
    save(replica, "other", faulty, Empty.INSTANCE);
  }

  @Test
  void queryIsQuarantinedForOwnerAndStoreReader() {
    Replica replica = addReplica();

    assertThat(replica.queryWithoutTakeover(KEY, faultyQuery, Empty.INSTANCE).join().errorCode())
        .isEqualTo(ErrorCodes.QUARANTINED);

    assertThat(replica.query(KEY, faultyQuery, Empty.INSTANCE).join().errorCode())
        .isEqualTo(ErrorCodes.QUARANTINED);
    waitForItem("faulty_query");
    assertThat(runCount).hasValue(1);
  }

  @Test
  void outboxWithBlockingCompletionStartsNoFurtherAttempt() {
    save(addReplica(), KEY, enqueue, Empty.INSTANCE);

    waitUntil("the entry is postponed", () -> readLastErrors().startsWith(ErrorCodes.QUARANTINED));

    waitForItem("outbox:mail");
    assertThat(runCount).hasValue(1);
    assertThat(deliveryCount).hasValue(1);
  }

  @Test
  void commandThatStopsItsReplicaIsQuarantined() {
    fault = () -> Invariants.checkInvariant(false, "injected");
    Replica replica = addReplica();

    assertThat(submitFaulty(replica).status()).isEqualTo(WriteResult.Status.UNKNOWN);

    assertThat(cluster.getQuarantine().listItems())
        .extracting(Quarantine.Item::reason)
        .containsExactly("it stopped the replica on replica-0");
  }

  @Test
  void allocatingCommandIsQuarantinedOnlyAfterTwoProcessesHaveExitedInIt() {
    fault = () -> {};
    addProvisionalEntry(/* processId= */ 2, Duration.ofDays(2));
    addProvisionalEntry(/* processId= */ 4, Duration.ZERO);
    addProvisionalEntry(/* processId= */ 4, Duration.ZERO);
    Replica replica = addReplica();

    save(replica, KEY, faulty, Empty.INSTANCE);
    assertThat(cluster.getQuarantine().listItems()).isEmpty();

    addProvisionalEntry(/* processId= */ 6, Duration.ZERO);
    cluster.stop(replica);

    assertThat(submitFaulty(addReplica()).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    waitForItem("faulty");
  }

  @Test
  void correctCommandRunsAgainAfterTwoKills() {
    fault = () -> {};
    addProvisionalEntry(/* processId= */ 2, Duration.ofMinutes(2));
    addProvisionalEntry(/* processId= */ 4, Duration.ofMinutes(1));
    cluster.advanceClock(Duration.ofHours(1));

    Replica replica = addReplica();
    waitForTrial(replica);

    cluster.advanceClock(Duration.ofMinutes(20));
    waitUntil("the item is removed", () -> cluster.getQuarantine().listItems().isEmpty());
  }

  @Test
  void exitDuringTrialQuarantinesForLongerWithoutAnotherPut() {
    fault = () -> {};
    addProvisionalEntry(/* processId= */ 2, Duration.ofMinutes(2));
    addProvisionalEntry(/* processId= */ 4, Duration.ofMinutes(1));
    Replica first = addReplica();
    waitForTrial(first);
    Quarantine.Item trial = waitForItem("faulty");

    addProvisionalEntry(/* processId= */ 6, Duration.ZERO);
    cluster.kill(first);
    cluster.advanceClock(Duration.ofMinutes(10));
    Replica second = addReplica();

    assertThat(second.submit(KEY, RequestId.random(), faulty, Empty.INSTANCE).join().errorCode())
        .isEqualTo(ErrorCodes.QUARANTINED);
    save(second, KEY, ADD, 1L);
    assertThat(waitForItem("faulty")).isEqualTo(trial);
    cluster.advanceClock(Duration.ofMinutes(10));
    waitForTrial(second);
  }

  @Test
  void drainDuringTrialEndsTheQuarantine() {
    Replica first = startTrial();

    cluster.stop(first);

    assertThat(submitFaulty(addReplica()).status()).isEqualTo(WriteResult.Status.SAVED);
  }

  @Test
  void handoffDuringTrialEndsTheQuarantine() {
    Replica first = startTrial();
    Replica second = addReplica();

    first.handOffKeys(TIMEOUT);

    waitUntil("the item has ended", () -> cluster.getQuarantine().listItems().isEmpty());
    waitForTrial(second);
  }

  private Replica startTrial() {
    fault = () -> {};
    addProvisionalEntry(/* processId= */ 2, Duration.ofMinutes(2));
    addProvisionalEntry(/* processId= */ 4, Duration.ofMinutes(1));
    Replica replica = addReplica();
    waitForTrial(replica);
    return replica;
  }

  @Test
  void passedTrialLengthensTheNextQuarantine() {
    Replica first = startTrial();
    cluster.advanceClock(Duration.ofMinutes(20));
    waitUntil("the trial has passed", () -> cluster.getQuarantine().listItems().isEmpty());
    cluster.stop(first);

    // The cluster's clock is 20 minutes ahead of the system's.
    addProvisionalEntry(/* processId= */ 6, Duration.ofMinutes(-20));
    assertThat(cluster.getQuarantine().listItems()).isEmpty();
    addProvisionalEntry(/* processId= */ 8, Duration.ofMinutes(-20));
    Quarantine.Item item = waitForItem("faulty");
    cluster.advanceClock(Duration.ofMinutes(10));
    Replica second = addReplica();
    assertThat(submitFaulty(second).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    save(second, KEY, ADD, 1L);
    assertThat(waitForItem("faulty")).isEqualTo(item);

    cluster.advanceClock(Duration.ofMinutes(11));
    waitForTrial(second);
  }

  @Test
  void exitsWithOneInputQuarantineOnlyThatInputUntilAnExitWithAnother() {
    addProvisionalEntry(/* processId= */ 2, /* amount= */ 7);
    addProvisionalEntry(/* processId= */ 4, /* amount= */ 7);
    Replica first = addReplica();
    assertThat(submitAdd(first, 7).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    assertThat(submitAdd(first, 1).status()).isEqualTo(WriteResult.Status.SAVED);
    cluster.stop(first);

    addProvisionalEntry(/* processId= */ 6, /* amount= */ 8);
    assertThat(submitAdd(addReplica(), 1).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
  }

  @Test
  void exitsWithTwoInputsQuarantineAllInputs() {
    addProvisionalEntry(/* processId= */ 2, /* amount= */ 7);
    addProvisionalEntry(/* processId= */ 4, /* amount= */ 8);

    assertThat(submitAdd(addReplica(), 1).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
  }

  @Test
  void killThatSurvivingRunFollowsConfirmsNoLaterKill() {
    addProvisionalEntry(/* processId= */ 2, /* amount= */ 7);
    recordSurvivingRun(/* processId= */ 4, /* amount= */ 8);

    addProvisionalEntry(/* processId= */ 4, /* amount= */ 9);

    assertThat(cluster.getQuarantine().listItems()).isEmpty();
  }

  @Test
  void survivingRunClearsOnlyTheExitOfItsOwnInput() {
    addProvisionalEntry(/* processId= */ 2, /* amount= */ 7);
    recordSurvivingRun(/* processId= */ 4, /* amount= */ 7);
    addProvisionalEntry(/* processId= */ 4, /* amount= */ 7);
    recordSurvivingRun(/* processId= */ 6, /* amount= */ 8);
    assertThat(cluster.getQuarantine().listItems()).isEmpty();

    addProvisionalEntry(/* processId= */ 6, /* amount= */ 7);

    assertThat(submitAdd(addReplica(), 7).errorCode())
        .as("code after two exits with one input")
        .isEqualTo(ErrorCodes.QUARANTINED);
  }

  private void recordSurvivingRun(long processId, long amount) {
    addProvisionalEntry(processId, amount);
    ((DirectQuarantine) cluster.getQuarantine())
        .removeEntries(entry -> entry.getProvisionalProcessId() == processId)
        .join();
  }

  @Test
  void survivingRunKeepsTheItemOfAnotherInput() {
    addProvisionalEntry(/* processId= */ 2, /* amount= */ 7);
    addProvisionalEntry(/* processId= */ 4, /* amount= */ 7);
    recordSurvivingRun(/* processId= */ 6, /* amount= */ 8);

    Replica replica = addReplica();
    assertThat(submitAdd(replica, 7).errorCode()).isEqualTo(ErrorCodes.QUARANTINED);
    assertThat(submitAdd(replica, 8).status()).isEqualTo(WriteResult.Status.SAVED);
  }

  @Test
  void blockingRequestHashOfAliasIsQuarantined() {
    Command<Long, Long> renamed =
        Command.of("renamed", 1, Codec.LONG, Codec.LONG, ADD::execute)
            .withAlias(ADD.getName())
            .withRequestHash(
                amount -> {
                  waitForInterrupt();
                  return amount;
                });
    Replica replica =
        cluster.addReplica(builder -> builder.setCommandTimeout(SHORT_TIMEOUT).addCommand(renamed));
    replica.submit(KEY, RequestId.of("id"), ADD, 1L).join().requireValue();

    assertThat(replica.submit(KEY, RequestId.of("id"), ADD, 2L).join().errorCode())
        .isEqualTo(ErrorCodes.QUARANTINED);
    waitForItem("renamed");
  }

  @Test
  void itemOfAliasAppliesToRenamedCommand() {
    Command<Long, Long> renamed =
        Command.of("renamed", 1, Codec.LONG, Codec.LONG, ADD::execute).withAlias("former");
    Command<Long, Long> former = Command.of("former", 1, Codec.LONG, Codec.LONG, ADD::execute);
    cluster.getQuarantine().addItem(KEY, "former", "incident");
    Replica replica = cluster.addReplica(builder -> builder.addCommand(renamed));

    for (Command<Long, Long> command : List.of(former, renamed)) {
      assertThat(replica.submit(KEY, RequestId.random(), command, 1L).join().errorCode())
          .isEqualTo(ErrorCodes.QUARANTINED);
    }
    assertThat(save(replica, "other", renamed, 1L)).isEqualTo(1);
  }

  @Test
  void blockedReplicaIsNotReadyAndTimesOutRequests() {
    fault = unblocked::join;
    Replica replica = addReplica();
    var blocked =
        replica.submit(
            Write.of(KEY, RequestId.random(), faulty, Empty.INSTANCE), Duration.ofMillis(1500));
    waitUntil("the command runs", () -> runCount.get() == 1);

    var queued = replica.submit(Write.of("other", RequestId.random(), ADD, 1L), SHORT_TIMEOUT);

    waitUntil("the requests time out", () -> blocked.isDone() && queued.isDone());
    assertThat(blocked.join().status()).isEqualTo(WriteResult.Status.UNKNOWN);
    assertThat(queued.join().errorCode()).isEqualTo(ErrorCodes.TIMEOUT);
    waitUntil("the replica is not ready", () -> !replica.isReady());
    assertThat(replica.getUnreadyReason())
        .hasValue("its protocol thread is stalled in faulty on key \"acme\"");
    assertThatThrownBy(() -> replica.getMetrics().join()).hasMessageContaining("is stalled");
    unblocked.complete(null);
    waitUntil("the replica is ready", replica::isReady);
    assertThat(save(replica, "other", ADD, 1L)).isEqualTo(1);
    assertThat(save(replica, KEY, ADD, 1L)).isEqualTo(1);
  }

  @Test
  void operatorQuarantinesAndReleasesWithoutReplica() {
    Quarantine quarantine = cluster.getQuarantine();
    assertThat(quarantine.addItem(null, "add", "incident")).isTrue();
    assertThat(quarantine.addItem(null, "add", "repeated")).isFalse();
    Replica replica = addReplica();
    save(replica, KEY, SCHEDULE, 1L);
    waitUntil("the timer is postponed", () -> readLastErrors().endsWith("incident"));
    cluster.stop(replica);

    assertThat(quarantine.releaseItem(KEY, "add")).isFalse();
    assertThat(quarantine.releaseItem(null, "add")).isTrue();

    cluster.advanceClock(Duration.ofSeconds(30));
    addReplica();
    waitUntil("the timer has fired", () -> readStoredSum(cluster, KEY) == 1);
  }

  /** Stores what a process leaves if it exits during a run that has allocated much. */
  private void addProvisionalEntry(long processId, Duration age) {
    QuarantineEntry entry =
        QuarantineEntry.newBuilder()
            .setKey(KEY)
            .setOperation("faulty")
            .setTimeMillis(System.currentTimeMillis() - age.toMillis())
            .setProvisionalProcessId(processId)
            .build();
    ((DirectQuarantine) cluster.getQuarantine()).addEntry(entry).join();
  }

  /** Stores what a process leaves if it exits during a request to add {@code amount}. */
  private void addProvisionalEntry(long processId, long amount) {
    QuarantineEntry entry =
        QuarantineEntry.newBuilder()
            .setKey(KEY)
            .setOperation(ADD.getName())
            // No trial is due while the test runs.
            .setEarlierTrialCount(1)
            .setTimeMillis(System.currentTimeMillis())
            .setProvisionalProcessId(processId)
            .setInputHash(
                QuarantineObject.hashInput(ByteString.copyFrom(Codec.LONG.encode(amount))))
            .build();
    ((DirectQuarantine) cluster.getQuarantine()).addEntry(entry).join();
  }

  private static WriteResult<Long> submitAdd(Replica replica, long amount) {
    return replica.submit(KEY, RequestId.random(), ADD, amount).join();
  }

  @Test
  @ExpectedFailure(message = "quarantined")
  void correctCommandRunsWithinAMinuteOfAThirdKill() {
    fault = () -> {};
    addProvisionalEntry(/* processId= */ 2, Duration.ofMinutes(2));
    addProvisionalEntry(/* processId= */ 4, Duration.ofMinutes(1));
    Replica first = addReplica();
    waitForTrial(first);
    cluster.kill(first);
    cluster.advanceClock(Duration.ofMinutes(1));

    assertThat(submitFaulty(addReplica()).errorCode()).isNotEqualTo(ErrorCodes.QUARANTINED);
  }

  private void waitForTrial(Replica replica) {
    waitUntil(
        "the command is saved",
        () ->
            replica.submit(KEY, RequestId.random(), faulty, Empty.INSTANCE).join().status()
                == WriteResult.Status.SAVED);
  }

  private Empty runFault() {
    runCount.incrementAndGet();
    fault.run();
    return Empty.INSTANCE;
  }

  /** Returns normally, as code that swallows the interrupt does. */
  private static void waitForInterrupt() {
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Replica addReplica() {
    return cluster.addReplica(builder -> addApplication(builder.setCommandTimeout(SHORT_TIMEOUT)));
  }

  private void addApplication(ReplicaBuilder builder) {
    builder.addApplication(
        Application.newBuilder()
            .addAll(Counters.APPLICATION)
            .addCommand(faulty)
            .addCommand(setTimer)
            .addCommand(enqueue)
            .addQuery(faultyQuery)
            .addOutbox(
                outbox,
                delivery -> {
                  deliveryCount.incrementAndGet();
                  return CompletableFuture.completedFuture(Empty.INSTANCE);
                })
            .build());
  }

  private WriteResult<Empty> submitFaulty(Replica replica) {
    return replica
        .submit(Write.of(KEY, RequestId.of("id"), faulty, Empty.INSTANCE), TIMEOUT)
        .join();
  }

  private Quarantine.Item waitForItem(String operation) {
    waitUntil("an item is stored", () -> !cluster.getQuarantine().listItems().isEmpty());
    List<Quarantine.Item> items = cluster.getQuarantine().listItems();
    assertThat(items).extracting(Quarantine.Item::operation).containsExactly(operation);
    assertThat(items.get(0).key()).isEqualTo(KEY);
    return items.get(0);
  }

  /** Returns the stored errors of the key's timers and outbox entries. */
  private String readLastErrors() {
    Query<Empty, String> query =
        Query.of(
            "errors",
            1,
            Codec.EMPTY,
            Codec.STRING,
            (view, none) -> {
              StringBuilder errors = new StringBuilder();
              view.listTimers(NameRange.ALL, 1).forEach(timer -> errors.append(timer.lastError()));
              view.listOutboxEntries(NameRange.ALL, 1)
                  .forEach(entry -> errors.append(entry.lastError()));
              return errors.toString();
            });
    return cluster.getStoreReader().query(KEY, query, Empty.INSTANCE).join().requireValue();
  }
}
