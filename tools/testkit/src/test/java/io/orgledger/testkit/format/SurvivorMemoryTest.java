package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica survives the failure of others whose keys exceed its memory budget. */
@Tag("slow")
class SurvivorMemoryTest {
  private static final int SURVIVOR_BYTES = 8 << 20;
  private static final int DEFAULT_BYTES = 320 << 20;
  private static final int KEYS_PER_HOLDER = 2000;

  /** A lower bound of the heap of one held key of this test. */
  private static final long KEY_BYTES = 1300;

  private final GoldenBucket bucket = new GoldenBucket(1);
  private boolean hasTimerFired;
  private int firedTimerCount;
  private int requestCount;

  private final Command<Long, Long> add =
      Command.of(
          "add", 1, Codec.LONG, Codec.LONG, (transaction, input) -> transaction.add("n", input));
  private final Command<Long, Long> fire =
      Command.of(
          "fire",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, input) -> {
            hasTimerFired = true;
            firedTimerCount++;
            return 0L;
          });
  private final Command<Long, Long> setTimer =
      Command.of(
          "set_timer",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, input) -> {
            transaction.setTimerAfter("timer", Duration.ofSeconds(input), fire, input);
            return 0L;
          });
  private final Application application =
      Application.newBuilder().addCommand(add).addCommand(fire).addCommand(setTimer).build();

  @Test
  void firesTimersWhileKeysWaitAndRecoversThemAfterAJoin() {
    List<String> keys = writeKeysAndCrash(4);
    SimulatedReplica survivor = bucket.startReplica("survivor", SURVIVOR_BYTES, application);

    for (int step = 0; step < 40; step++) {
      hasTimerFired = false;
      assertThat(bucket.submitRequest(survivor, createWrite("timers", setTimer)).getStatus())
          .isEqualTo(Status.STATUS_SAVED);
      bucket.world.runFor(Duration.ofSeconds(5));
      assertThat(hasTimerFired).as("timer of step %d", step).isTrue();
    }

    assertThat(survivor.getHeldKeyCount()).isLessThan(keys.size() / 2);
    SimulatedReplica joiner = bucket.startReplica("joiner", DEFAULT_BYTES, application);
    SimulatedReplica other = bucket.startReplica("other", DEFAULT_BYTES, application);
    bucket.world.waitUntil(
        () ->
            survivor.getHeldKeyCount() + joiner.getHeldKeyCount() + other.getHeldKeyCount()
                == keys.size() + 1,
        Duration.ofMinutes(5));
  }

  @Test
  void keepsKeysRecoveriesAndWorkWithinTheBudget() {
    writeKeysAndCrash(4);
    SimulatedReplica survivor = bucket.startReplica("survivor", SURVIVOR_BYTES, application);
    bucket.world.runFor(Duration.ofSeconds(200));
    MemoryBudget.Account work =
        survivor.getMemoryBudget().getAccount("other_work", MemoryBudget.Priority.REQUEST);

    long workBytes = 0;
    while (work.tryReserve(1000) != null) {
      workBytes += 1000;
    }

    long keyBytes = KEY_BYTES * survivor.getHeldKeyCount();
    long recoveryBytes = (long) survivor.getMetric("recovery_memory_bytes");
    assertThat(workBytes).isGreaterThan(SURVIVOR_BYTES / 5);
    assertThat(recoveryBytes).isPositive();
    assertThat(keyBytes + recoveryBytes + workBytes).isLessThan(SURVIVOR_BYTES);
  }

  @Test
  void refusesAKeyThatDoesNotFitWithoutReadingItsLog() {
    List<String> keys = writeKeysAndCrash(3);
    SimulatedReplica survivor = bucket.startReplica("survivor", SURVIVOR_BYTES, application);
    writeKeys(survivor, keys);
    // Acknowledged takeovers and trims free memory of the recoveries, in which further keys fit.
    double recoveryBytes;
    do {
      recoveryBytes = survivor.getMetric("recovery_memory_bytes");
      writeKeys(
          survivor, keys.stream().filter(name -> !survivor.holdsKey(name)).limit(500).toList());
      bucket.world.runFor(Duration.ofSeconds(15));
    } while (survivor.getMetric("recovery_memory_bytes") != recoveryBytes);
    String key = keys.stream().filter(name -> !survivor.holdsKey(name)).findFirst().orElseThrow();
    bucket
        .world
        .getStore()
        .addRule(
            request ->
                request.isGet(ObjectNames.LOG_PREFIX)
                    && ObjectNames.parseRunId(request.name()).isPresent(),
            StoreFault.FAIL,
            Duration.ZERO);

    assertThat(bucket.submitRequest(survivor, createWrite(key, add)).getErrorCode())
        .isEqualTo("too_many_keys");
  }

  @Test
  void refusesARecoveryWhoseIndexesATakeoverHasCached() {
    List<String> keys = writeKeysAndCrash(4);
    SimulatedReplica survivor = bucket.startReplica("survivor", 3 << 20, application);

    List<Response> responses = writeKeys(survivor, keys.subList(0, 3000));

    assertThat(responses).anyMatch(response -> response.getErrorCode().equals("too_many_keys"));
    String key = keys.stream().filter(survivor::holdsKey).findFirst().orElseThrow();
    assertThat(bucket.submitRequest(survivor, createWrite(key, add)).getStatus())
        .isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  void doesNotTrimAnUnchangedLogAgain() {
    writeKeysAndCrash(4);
    bucket.startReplica("survivor", SURVIVOR_BYTES, application);
    bucket.world.runFor(Duration.ofSeconds(200));
    List<String> runNames = listRunNames();

    bucket.world.runFor(Duration.ofSeconds(30));

    assertThat(listRunNames()).isNotEmpty().isSubsetOf(runNames);
  }

  @Test
  void firesTheTimersOfLogsThatWaitForMemory() {
    int timerCount = 60;
    long delaySeconds = 120;
    SimulatedReplica first = bucket.startReplica("first", DEFAULT_BYTES, application);
    for (int index = 0; index < timerCount; index++) {
      var write = Write.of("timer-" + index, RequestId.of("id"), setTimer, delaySeconds);
      assertThat(bucket.submitRequest(first, Messages.encodeWrite(write)).getStatus())
          .isEqualTo(Status.STATUS_SAVED);
    }
    first.getProcess().crash();
    writeKeysAndCrash(4);
    assertThat(firedTimerCount).isZero();

    bucket.startReplica("survivor", SURVIVOR_BYTES / 2, application);
    bucket.world.runFor(Duration.ofSeconds(200));

    assertThat(firedTimerCount).as("fired timers of sealed logs").isEqualTo(timerCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void firesMoreTimersOfWaitingLogsThanOneScanSelects(int spreadSeconds) {
    int timerCount = 400;
    writeKeysAndCrash(
        6,
        holder -> {
          for (int index = 0; index < timerCount; index++) {
            var write =
                Write.of(
                    "timer-" + index, RequestId.of("id"), setTimer, 40L + index % spreadSeconds);
            GoldenBucket.startRequest(
                holder, Messages.encodeWrite(write), GoldenBucket.TIMEOUT, response -> {});
          }
          bucket.world.runFor(Duration.ofSeconds(2));
        });

    SimulatedReplica survivor = bucket.startReplica("survivor", 6 << 20, application);
    bucket.world.runFor(Duration.ofSeconds(45 + spreadSeconds));

    assertThat(firedTimerCount).isEqualTo(timerCount);
    assertThat(
            KEY_BYTES * (survivor.getHeldKeyCount() - timerCount)
                + survivor.getMetric("recovery_memory_bytes"))
        .isLessThan(survivor.getMemoryBudget().getLimitBytes() / 4 * 3);
  }

  @Test
  void firesTimersOfWaitingLogsAfterManyDueKeysThatCannotBeTakenOver() {
    int failingKeyCount = 400;
    int healthyKeyCount = 60;
    writeKeysAndCrash(
        6,
        holder -> {
          for (int index = 0; index < failingKeyCount + healthyKeyCount; index++) {
            long delaySeconds = index < failingKeyCount ? 20 : 25;
            var write = Write.of("timer-" + index, RequestId.of("id"), setTimer, delaySeconds);
            GoldenBucket.startRequest(
                holder, Messages.encodeWrite(write), GoldenBucket.TIMEOUT, response -> {});
          }
          bucket.world.runFor(Duration.ofSeconds(2));
        });
    Map<String, Found> removedHeads =
        IntStream.range(0, failingKeyCount)
            .mapToObj(index -> ObjectNames.getHeadName("timer-" + index))
            .collect(Collectors.toMap(name -> name, bucket.objects::remove));

    bucket.startReplica("survivor", 6 << 20, application);
    bucket.world.runFor(Duration.ofSeconds(35));
    assertThat(firedTimerCount).as("timers of the healthy keys").isEqualTo(healthyKeyCount);
    bucket.world.runFor(Duration.ofSeconds(25));
    assertThat(firedTimerCount).isEqualTo(healthyKeyCount);

    bucket.objects.putAll(removedHeads);
    bucket.world.runFor(Duration.ofSeconds(70));
    assertThat(firedTimerCount).isEqualTo(healthyKeyCount + failingKeyCount);
  }

  @Test
  void trimsAnInheritedLogWhoseUnavailableKeysExceedTheOutstandingOffers() {
    SimulatedReplica holder = bucket.startReplica("holder", DEFAULT_BYTES, application);
    int keyCount = 33_000;
    for (int index = 0; index < keyCount; index++) {
      GoldenBucket.startRequest(
          holder, createWrite("org-" + index, add), GoldenBucket.TIMEOUT, response -> {});
      bucket.world.runFor(Duration.ofMillis(1));
    }
    bucket.world.runFor(Duration.ofSeconds(2));
    assertThat(holder.getHeldKeyCount()).isEqualTo(keyCount);
    holder.getProcess().crash();
    List<String> runNames = listRunNames();

    bucket.startReplica("survivor", SURVIVOR_BYTES, application);
    bucket.world.runFor(Duration.ofSeconds(30));

    assertThat(listRunNames())
        .filteredOn(name -> name.startsWith(ObjectNames.getRunPrefix(holder.getLogId())))
        .as("runs of a trim")
        .anyMatch(name -> !runNames.contains(name));
  }

  private List<String> listRunNames() {
    return bucket.objects.keySet().stream()
        .filter(name -> name.startsWith(ObjectNames.LOG_PREFIX))
        .filter(name -> ObjectNames.parseRunId(name).isPresent())
        .toList();
  }

  private List<String> writeKeysAndCrash(int holderCount) {
    return writeKeysAndCrash(holderCount, holder -> {});
  }

  private List<String> writeKeysAndCrash(int holderCount, Consumer<SimulatedReplica> beforeCrash) {
    List<SimulatedReplica> holders =
        IntStream.range(0, holderCount)
            .mapToObj(index -> bucket.startReplica("holder-" + index, DEFAULT_BYTES, application))
            .toList();
    bucket.world.runFor(Duration.ofSeconds(10));
    List<String> keys =
        IntStream.range(0, holderCount * KEYS_PER_HOLDER)
            .mapToObj(index -> "€" + "k".repeat(245) + index)
            .toList();
    assertThat(writeKeys(holders.get(0), keys))
        .filteredOn(response -> response.getStatus() == Status.STATUS_SAVED)
        .hasSameSizeAs(keys);
    beforeCrash.accept(holders.get(0));
    holders.forEach(holder -> holder.getProcess().crash());
    return keys;
  }

  private List<Response> writeKeys(SimulatedReplica replica, List<String> keys) {
    List<Response> responses = new ArrayList<>();
    for (String key : keys) {
      GoldenBucket.startRequest(
          replica, createWrite(key, add), GoldenBucket.TIMEOUT, responses::add);
      bucket.world.runFor(Duration.ofMillis(4));
    }
    bucket.world.runFor(Duration.ofSeconds(2));
    return responses;
  }

  private Request createWrite(String key, Command<Long, Long> command) {
    return Messages.encodeWrite(Write.of(key, RequestId.of("id-" + requestCount++), command, 1L));
  }
}
