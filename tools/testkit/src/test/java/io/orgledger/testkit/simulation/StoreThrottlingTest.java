package io.orgledger.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the store's concurrency limit with 192 writers on each replica, as in a takeover. */
class StoreThrottlingTest {
  private static final int WRITER_COUNT = 192;

  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(20);

  private SimulatedWorld world = new SimulatedWorld(1);
  private SimulatedStore store = world.getStore();
  private long putCount;

  private record Rates(double putsPerSecond, double attemptsPerPut) {}

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1, 0.2, 0.3, 0.5})
  void keepsThroughputWhenRequestsAreThrottledAtRandom(double throttledShare) {
    // Commits have no concurrency limit, so their rate is what the store and the retries allow.
    var unlimited = new StoreThrottlingTest();
    unlimited.startWriters(1, Priority.COMMIT);
    unlimited.store.setFaultProbabilities(Map.of(StoreFault.THROTTLE, throttledShare));
    startWriters(1, Priority.TAKEOVER);
    world.runFor(Duration.ofSeconds(1));

    store.setFaultProbabilities(Map.of(StoreFault.THROTTLE, throttledShare));

    double allowedRate = unlimited.measureRates().putsPerSecond();
    assertThat(measureRates().putsPerSecond()).isGreaterThan(0.8 * allowedRate);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "1, 2000", "3, 2000", "20, 5500", "40, 5500"})
  void backsOffFromSaturatedStore(int replicaCount, int requestsPerSecond) {
    limitRequestRate(requestsPerSecond);
    startWriters(replicaCount, Priority.TAKEOVER);

    Rates rates = measureRates();

    assertThat(rates.putsPerSecond()).isGreaterThan(0.95 * requestsPerSecond);
    assertThat(rates.attemptsPerPut()).isLessThan(1.4);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void keepsThroughputAtModerateRandomThrottlingWithOtherSeeds(long seed) {
    createWithSeed(seed).keepsThroughputWhenRequestsAreThrottledAtRandom(0.2);
  }

  @Test
  @ExpectedFailure(message = "to be greater than")
  void keepsThroughputAtRandomThrottlingWithEverySeed() {
    for (long seed = 1; seed <= 500; seed++) {
      createWithSeed(seed).keepsThroughputWhenRequestsAreThrottledAtRandom(0.5);
    }
  }

  @Test
  @ExpectedFailure(message = "to be greater than")
  void backsOffFromSaturatedStoreWithEverySeed() {
    for (long seed = 1001; seed <= 1100; seed++) {
      createWithSeed(seed).backsOffFromSaturatedStore(1, 500);
      createWithSeed(seed).backsOffFromSaturatedStore(1, 2000);
      createWithSeed(seed).backsOffFromSaturatedStore(3, 2000);
    }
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
    var stores = new StoreScheduler(new TwoShardStore(process.getStore()), process, new Metrics());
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
      var stores = new StoreScheduler(process.getStore(), process, new Metrics());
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
