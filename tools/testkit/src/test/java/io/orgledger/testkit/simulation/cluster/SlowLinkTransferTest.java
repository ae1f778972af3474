package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.Timer;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Imports and scans with the concurrency of the tools, on a link that their transfers share. */
@Tag("slow")
class SlowLinkTransferTest {
  private static final int KEY_COUNT = 256;
  private static final byte[] VALUE = new byte[10_000];
  private static final long REQUEST_TIMEOUT_MILLIS = 3000;

  /** All keys of 30 entries then take 154 s. */
  private static final long SLOW_BYTES_PER_MILLISECOND = 500;

  private final SimulatedWorld world = new SimulatedWorld(0);
  private final SimulatedProcess process = world.startProcess("tool");
  private final SharedLink link = new SharedLink();
  private StoreWorkers workers;
  private long bytesPerMillisecond = Long.MAX_VALUE;
  private LongSupplier latencyMillis = () -> 20;
  private Predicate<String> isUnanswered = name -> false;
  private int keyCount = KEY_COUNT;
  private int entryCount = 30;
  private int visitedCount;

  @Test
  void importsEveryKeyOnSlowLink() {
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;

    assertThat(countFailures(this::importKey, 240)).isZero();
  }

  @Test
  void scansEveryKeyOnSlowLink() {
    countFailures(this::importKey, 10);
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;

    assertThat(countFailures(this::scanKey, 400)).isZero();
    assertThat(visitedCount).isEqualTo(KEY_COUNT * entryCount);
  }

  @Test
  void scansKeysThatWaitForPageMemory() {
    entryCount = 250;
    countFailures(this::importKey, 10);
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;

    assertThat(countFailures(this::scanKey, 4000)).isZero();
    assertThat(visitedCount).isEqualTo(KEY_COUNT * entryCount);
  }

  /** The last of 100 entries stays in the head. */
  @Test
  void scansKeysWithLargeHeadsOnSlowLink() {
    entryCount = 100;
    assertThat(countFailures(this::importKey, 10)).isZero();
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;

    assertThat(countFailures(this::scanKey, 1400))
        .as("failed scans of keys with large heads")
        .isZero();
    assertThat(visitedCount).isEqualTo(KEY_COUNT * entryCount);
  }

  @Test
  void scansKeysWithoutPagesOnSlowLink() {
    importKeysWithoutPages();
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;

    // The heads take 41 s of the link.
    assertThat(countFailures(this::scanKey, 55)).isZero();
    assertThat(visitedCount).isEqualTo(keyCount);
  }

  @Test
  void readsHeadsAtFullConcurrencyOnFastLink() {
    importKeysWithoutPages();
    latencyMillis = () -> 900;

    // Eight round trips.
    assertThat(countFailures(this::scanKey, 8)).isZero();
  }

  @Test
  void scansOtherKeysIfHeadsAreUnansweredAfterLatencySpike() {
    importKeysWithoutPages();
    var unansweredNames =
        IntStream.range(600, 700)
            .mapToObj(index -> ObjectNames.getHeadName("key" + index))
            .toList();
    isUnanswered = unansweredNames::contains;
    world.schedule(MILLISECONDS.toNanos(10), () -> latencyMillis = () -> 1500);
    world.schedule(MILLISECONDS.toNanos(1000), () -> latencyMillis = () -> 20);
    int[] earlyVisitedCount = new int[1];
    world.schedule(MILLISECONDS.toNanos(6000), () -> earlyVisitedCount[0] = visitedCount);

    assertThat(countFailures(this::scanKey, 40)).isEqualTo(unansweredNames.size());
    assertThat(earlyVisitedCount[0]).isEqualTo(keyCount - unansweredNames.size());
  }

  @Test
  void failsOnlyKeyWithUnansweredPagesOnSlowLink() {
    countFailures(this::importKey, 10);
    bytesPerMillisecond = SLOW_BYTES_PER_MILLISECOND;
    isUnanswered = name -> name.startsWith(ObjectNames.getPagePrefix("key7"));

    assertThat(countFailures(this::scanKey, 400)).isOne();
  }

  @Test
  void failsEveryKeyIfNoPageIsAnswered() {
    countFailures(this::importKey, 10);
    isUnanswered = name -> name.startsWith(ObjectNames.PAGE_PREFIX);

    assertThat(countFailures(this::scanKey, 31)).isEqualTo(KEY_COUNT);
  }

  @Test
  void keepsConcurrencyIfEveryRequestBecomesSlow() {
    countFailures(this::importKey, 10);
    world.schedule(MILLISECONDS.toNanos(100), () -> latencyMillis = () -> 1500);

    assertThat(countFailures(this::scanKey, 45)).isZero();
  }

  @Test
  void keepsConcurrencyIfHalfOfRequestsAreSlow() {
    countFailures(this::importKey, 10);
    latencyMillis = () -> process.getRandom().nextBoolean() ? 20 : 1220;

    assertThat(countFailures(this::scanKey, 30)).isZero();
  }

  private void importKeysWithoutPages() {
    keyCount = 8 * KEY_COUNT;
    entryCount = 1;
    assertThat(countFailures(this::importKey, 10)).isZero();
  }

  private int countFailures(Function<String, CompletableFuture<?>> operation, int timeoutSeconds) {
    workers =
        new StoreWorkers(
            List.of(
                new StoreWorker(
                    process,
                    link,
                    Runnable::run,
                    StoreAccessSettings.DEFAULT.withConcurrency(KEY_COUNT),
                    new MemoryBudget(16L << 30)
                        .getAccount("store_access", MemoryBudget.Priority.REQUEST))),
            () -> {});
    var results =
        IntStream.range(0, keyCount).mapToObj(index -> "key" + index).map(operation).toList();
    world.waitUntil(
        () -> results.stream().allMatch(CompletableFuture::isDone),
        Duration.ofSeconds(timeoutSeconds));
    return (int) results.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }

  private CompletableFuture<?> importKey(String key) {
    return new DirectStoreWriter(workers)
        .importKey(
            key,
            (long) entryCount * VALUE.length,
            transaction ->
                IntStream.range(0, entryCount)
                    .forEach(index -> transaction.put("entry" + index, VALUE)));
  }

  private CompletableFuture<?> scanKey(String key) {
    return new DirectStoreReader(workers).scanKey(key, new CountingVisitor());
  }

  private final class SharedLink extends ForwardingObjectStore {
    private long bytesInFlight;

    SharedLink() {
      super(new InMemoryObjectStore(new TreeMap<>(), process::execute, 1000));
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      delegate.get(
          request,
          result ->
              transferBytes(
                  request.name(),
                  result instanceof Found found ? found.body().size() : 0,
                  () -> callback.accept(result),
                  callback));
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      transferBytes(
          name, body.size(), () -> delegate.put(name, body, condition, callback), callback);
    }

    private void transferBytes(
        String name, int byteCount, Runnable onTransferred, Consumer<? super Failed> onTimeout) {
      int sentBytes = isUnanswered.test(name) ? 0 : byteCount;
      bytesInFlight += sentBytes;
      long durationMillis =
          isUnanswered.test(name)
              ? Long.MAX_VALUE
              : latencyMillis.getAsLong() + bytesInFlight / bytesPerMillisecond;
      process.schedule(
          MILLISECONDS.toNanos(Math.min(durationMillis, REQUEST_TIMEOUT_MILLIS)),
          () -> {
            bytesInFlight -= sentBytes;
            if (durationMillis < REQUEST_TIMEOUT_MILLIS) {
              onTransferred.run();
            } else {
              onTimeout.accept(new Failed(FailureKind.TRANSIENT, "timed out"));
            }
          });
    }
  }

  private final class CountingVisitor implements KeyVisitor {
    @Override
    public void onStart(long round, long version, boolean paused, long requestFloorMillis) {}

    @Override
    public void onEntry(Entry entry) {
      visitedCount += entry.name().startsWith("entry") ? 1 : 0;
    }

    @Override
    public void onTimer(Timer timer) {}

    @Override
    public void onOutboxEntry(OutboxEntry entry) {}

    @Override
    public void onRequest(SavedRequest request) {}
  }
}
