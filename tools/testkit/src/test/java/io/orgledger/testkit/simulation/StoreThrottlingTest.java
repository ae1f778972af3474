package io.orgledger.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the store's concurrency limit with 192 writers on each replica, as in a takeover. */
@Tag("slow")
class StoreThrottlingTest {
  private static final int WRITER_COUNT = 192;

  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(20);

  private static final String MISSED_TARGET = "rare seeds that narrowly miss the target";
  private static final int MIN_SEED_COUNT = 12;
  private static final int MAX_SEED_COUNT = 500;
  private static final int MAX_KNOWN_MISS_COUNT = 3;

  private SimulatedWorld world = new SimulatedWorld(1);
  private SimulatedStore store = world.getStore();
  private long putCount;

  private record Rates(double putsPerSecond, double attemptsPerPut) {}

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1, 0.2, 0.3, 0.5})
  void keepsThroughputWhenRequestsAreThrottledAtRandom(double throttledShare) {
    assertThat(measureShareOfAllowedRate(throttledShare)).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "1, 2000", "3, 2000", "20, 5500", "40, 5500"})
  void backsOffFromSaturatedStore(int replicaCount, int requestsPerSecond) {
    assertThat(measureShareOfCapacity(replicaCount, requestsPerSecond, 1.4)).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void keepsThroughputAtModerateRandomThrottlingWithOtherSeeds(long seed) {
    createWithSeed(seed).keepsThroughputWhenRequestsAreThrottledAtRandom(0.2);
  }

  @Test
  @ExpectedFailure(message = MISSED_TARGET)
  void keepsThroughputAtRandomThrottlingWithEverySeed() {
    assertEverySeedReaches(
        0.8, 0.65, 1, seed -> createWithSeed(seed).measureShareOfAllowedRate(0.5));
  }

  @Test
  @ExpectedFailure(message = MISSED_TARGET)
  void backsOffFromSaturatedStoreWithEverySeed() {
    assertEverySeedReaches(
        0.95,
        0.93,
        1001,
        seed ->
            DoubleStream.of(
                    createWithSeed(seed).measureShareOfCapacity(1, 500, 1.4),
                    createWithSeed(seed).measureShareOfCapacity(1, 2000, 1.4),
                    createWithSeed(seed).measureShareOfCapacity(3, 2000, 1.4))
                .min()
                .orElseThrow());
  }

  @Test
  void backsOffFromSaturatedStoreAfterRandomThrottlingHasEnded() {
    store.setFaultProbabilities(Map.of(StoreFault.THROTTLE, 0.5));
    startWriters(1, Priority.TAKEOVER);
    world.runFor(Duration.ofSeconds(10));
    store.heal();
    world.runFor(Duration.ofSeconds(10));

    limitRequestRate(500);

    assertThat(measureRates().attemptsPerPut()).isLessThan(1.4);
  }

  @Test
  void staysNearMinimumWhenStoreIsSaturatedAtAnyConcurrencyAndThenRecovers() {
    limitRequestRate(50);
    startWriters(1, Priority.TAKEOVER);
    world.runFor(Duration.ofSeconds(2));
    assertThat(measureRates().attemptsPerPut()).isLessThan(5);

    store.heal();

    assertThat(measureRates().putsPerSecond()).isGreaterThan(4_500);
  }

  @Test
  void limitsOnlyTheShardThatIsSaturated() {
    SimulatedProcess process = world.startProcess("replica");
    var stores = createScheduler(new TwoShardStore(process.getStore()), process);
    var client = new StoreClient(stores.getStore(Priority.TAKEOVER), process, () -> true);
    int[] throttledCount = {0};
    store.setFaultSelector(
        request -> {
          boolean isThrottled = request.name().equals(TwoShardStore.SECOND_SHARD_OBJECT);
          throttledCount[0] += isThrottled ? 1 : 0;
          return isThrottled ? StoreFault.THROTTLE : StoreFault.NONE;
        });
    for (int index = 0; index < WRITER_COUNT; index++) {
      process.execute(() -> putRepeatedly(client));
      process.execute(
          () -> client.put(TwoShardStore.SECOND_SHARD_OBJECT, ByteString.EMPTY, () -> {}));
    }
    world.runFor(Duration.ofSeconds(2));
    throttledCount[0] = 0;

    assertThat(measureRates().putsPerSecond()).isGreaterThan(4_500);
    assertThat(throttledCount[0] / MEASUREMENT_DURATION.toSeconds()).isLessThan(200);
  }

  /**
   * Fails with {@code MISSED_TARGET} only if {@code target} is missed as rarely and as narrowly as
   * the known issue states. Any other miss is a regression, and fails with another message.
   */
  private static void assertEverySeedReaches(
      double target, double lowestKnownShare, long firstSeed, LongToDoubleFunction measureShare) {
    List<Long> missingSeeds = new ArrayList<>();
    for (int count = 0;
        count < MIN_SEED_COUNT || (missingSeeds.isEmpty() && count < MAX_SEED_COUNT);
        count++) {
      long seed = firstSeed + count;
      double share = measureShare.applyAsDouble(seed);
      assertThat(share).as("share with seed %d", seed).isGreaterThan(lowestKnownShare);
      if (share <= target) {
        missingSeeds.add(seed);
      }
    }
    assertThat(missingSeeds).as("seeds that miss").hasSizeLessThanOrEqualTo(MAX_KNOWN_MISS_COUNT);
    assertThat(missingSeeds).as(MISSED_TARGET).isEmpty();
  }

  private double measureShareOfAllowedRate(double throttledShare) {
    // Commits have no concurrency limit, so their rate is what the store and the retries allow.
    var unlimited = new StoreThrottlingTest();
    unlimited.startWriters(1, Priority.COMMIT);
    unlimited.store.setFaultProbabilities(Map.of(StoreFault.THROTTLE, throttledShare));
    startWriters(1, Priority.TAKEOVER);
    world.runFor(Duration.ofSeconds(1));

    store.setFaultProbabilities(Map.of(StoreFault.THROTTLE, throttledShare));

    return measureRates().putsPerSecond() / unlimited.measureRates().putsPerSecond();
  }

  private double measureShareOfCapacity(
      int replicaCount, int requestsPerSecond, double maxAttemptsPerPut) {
    limitRequestRate(requestsPerSecond);
    startWriters(replicaCount, Priority.TAKEOVER);

    Rates rates = measureRates();

    assertThat(rates.attemptsPerPut()).isLessThan(maxAttemptsPerPut);
    return rates.putsPerSecond() / requestsPerSecond;
  }

  private static StoreScheduler createScheduler(ObjectStore store, SimulatedProcess process) {
    var health = new StoreHealth(store, process);
    return new StoreScheduler(health, health, process, new Metrics());
  }

  private static StoreThrottlingTest createWithSeed(long seed) {
    var test = new StoreThrottlingTest();
    test.world = new SimulatedWorld(seed);
    test.store = test.world.getStore();
    return test;
  }

  /** Throttles the requests that find a token bucket of 100 ms empty. */
  private void limitRequestRate(int requestsPerSecond) {
    long intervalNanos = Duration.ofSeconds(1).toNanos() / requestsPerSecond;
    long burstNanos = Duration.ofMillis(100).toNanos();
    long[] emptyNanos = {0};
    store.setFaultSelector(
        request -> {
          long nextNanos = Math.max(emptyNanos[0], world.getNanos() - burstNanos) + intervalNanos;
          if (nextNanos > world.getNanos()) {
            return StoreFault.THROTTLE;
          }
          emptyNanos[0] = nextNanos;
          return StoreFault.NONE;
        });
  }

  private void startWriters(int replicaCount, Priority priority) {
    for (int replicaIndex = 0; replicaIndex < replicaCount; replicaIndex++) {
      SimulatedProcess process = world.startProcess("replica-" + replicaIndex);
      var stores = createScheduler(process.getStore(), process);
      var client = new StoreClient(stores.getStore(priority), process, () -> true);
      for (int index = 0; index < WRITER_COUNT; index++) {
        process.execute(() -> putRepeatedly(client));
      }
    }
  }

  private void putRepeatedly(StoreClient client) {
    client.put(
        "object",
        ByteString.EMPTY,
        () -> {
          putCount++;
          putRepeatedly(client);
        });
  }

  private Rates measureRates() {
    putCount = 0;
    long initialAttemptCount = store.getRequestCount(Method.PUT);
    world.runFor(MEASUREMENT_DURATION);
    double attemptCount = store.getRequestCount(Method.PUT) - initialAttemptCount;
    return new Rates((double) putCount / MEASUREMENT_DURATION.toSeconds(), attemptCount / putCount);
  }

  private record TwoShardStore(ObjectStore store) implements ObjectStore {
    static final String SECOND_SHARD_OBJECT = "second";

    @Override
    public int getShardCount() {
      return 2;
    }

    @Override
    public int getShardIndex(String name) {
      return name.equals(SECOND_SHARD_OBJECT) ? 1 : 0;
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      store.get(request, callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      store.put(name, body, condition, callback);
    }

    @Override
    public void list(String prefix, @Nullable String token, Consumer<ListResult> callback) {
      store.list(prefix, token, callback);
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      store.delete(names, callback);
    }
  }
}
