package io.orgledger.internal.direct;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.api.Timer;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StoreFaultTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int VALUE_BYTES = 100_000;

  private final NavigableMap<String, Found> objects = new ConcurrentSkipListMap<>();
  private final StoreWorkers workers =
      StoreWorkers.open(
          StoreAccessSettings.DEFAULT, (loop, index) -> new InMemoryObjectStore(objects, loop, 10));

  @AfterEach
  void closeWorkers() {
    workers.close();
  }

  @Test
  void failsAsCorruptWhenReferencedPageIsMissing() {
    importValue(VALUE_BYTES);
    objects.keySet().removeIf(name -> name.startsWith(ObjectNames.PAGE_PREFIX));

    assertFailure(readLength(() -> {}), Reason.CORRUPT, "pages/");
  }

  @Test
  void releasesSlotsOfCancelledReads() {
    var headRequested = new CompletableFuture<Void>();
    Query<Empty, Long> query =
        Query.of("version", 1, Codec.EMPTY, Codec.LONG, (view, input) -> view.getVersion());
    StoreWorkers singleSlot =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT.withConcurrency(1),
            (loop, index) ->
                new ForwardingObjectStore(new InMemoryObjectStore(objects, loop, 10)) {
                  @Override
                  public void get(GetRequest request, Consumer<GetResult> callback) {
                    headRequested.complete(null);
                  }
                });
    try (var reader = new DirectStoreReader(singleSlot)) {
      var reads =
          Stream.generate(() -> reader.query("acme", query, Empty.INSTANCE)).limit(100).toList();
      headRequested.join();

      reads.forEach(read -> read.cancel(false));

      assertThat(reader.listKeys(null, 1)).succeedsWithin(TIMEOUT.dividedBy(3));
    }
  }

  @Test
  void failsAsCorruptWhenHeadIsDamaged() {
    objects.put(ObjectNames.getHeadName("acme"), new Found(ByteString.copyFromUtf8("junk"), "1"));

    assertFailure(readLength(() -> {}), Reason.CORRUPT, "heads/");
  }

  @Test
  void readsNewerVersionWhenPagesAreDeletedDuringRead() {
    importValue(VALUE_BYTES + 1);
    Map<String, Found> newerObjects = Map.copyOf(objects);
    objects.clear();
    importValue(VALUE_BYTES);
    AtomicBoolean replaced = new AtomicBoolean();

    var result =
        readLength(
            () -> {
              if (!replaced.getAndSet(true)) {
                objects.clear();
                objects.putAll(newerObjects);
              }
            });

    assertThat(result.join().requireValue()).isEqualTo(VALUE_BYTES + 1);
  }

  @Test
  void timesOutWhenPagesAreDeletedDuringEveryPass() {
    List<Map<String, Found>> versions = new ArrayList<>();
    for (int count = 0; count < 25; count++) {
      objects.clear();
      importValue(VALUE_BYTES);
      versions.add(Map.copyOf(objects));
    }
    Iterator<Map<String, Found>> newerVersions = versions.iterator();

    var result =
        readLength(
            () -> {
              objects.clear();
              objects.putAll(newerVersions.next());
            });

    assertFailure(result, Reason.TIMEOUT, "each of 20 passes");
  }

  @Test
  void scansKeyWhosePagesAreDeletedDuringEveryPass() {
    List<Map<String, Found>> versions = new ArrayList<>();
    for (int count = 0; count < 25; count++) {
      objects.clear();
      importValue(VALUE_BYTES + count);
      versions.add(Map.copyOf(objects));
    }
    List<Integer> lengths = new ArrayList<>();
    var passCount = new AtomicInteger();
    KeyVisitor visitor =
        new KeyVisitor() {
          @Override
          public void onStart(long round, long version, boolean paused, long floorMillis) {
            objects.clear();
            objects.putAll(versions.get(passCount.getAndIncrement()));
          }

          @Override
          public void onEntry(Entry entry) {
            lengths.add(entry.value().length);
          }

          @Override
          public void onTimer(Timer timer) {}

          @Override
          public void onOutboxEntry(OutboxEntry entry) {}

          @Override
          public void onRequest(SavedRequest request) {}
        };

    CompletableFuture<Void> scan =
        workers.submit(
            "scan",
            operation -> {
              operation.session.freePreloadBytes = 0;
              StoredKey.load(
                  operation, "acme", stored -> new KeyScan(operation, stored, visitor).start());
            });

    assertThat(scan).succeedsWithin(TIMEOUT);
    assertThat(lengths).containsExactly(VALUE_BYTES + passCount.get() - 2);
  }

  /** The key has a checkpoint between each read of its head and the first read of a page. */
  @Test
  @ExpectedFailure(message = "each of 20 passes")
  void scansKeyWhosePagesAreRewrittenBeforeTheyAreRead() {
    List<Map<String, Found>> versions = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      objects.clear();
      importValue(VALUE_BYTES + count);
      versions.add(Map.copyOf(objects));
    }
    Iterator<Map<String, Found>> newerVersions = versions.iterator();
    StoreWorkers rewriting =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT,
            (loop, index) ->
                new ForwardingObjectStore(new InMemoryObjectStore(objects, loop, 10)) {
                  @Override
                  public void get(GetRequest request, Consumer<GetResult> callback) {
                    if (request.name().startsWith(ObjectNames.PAGE_PREFIX)
                        && objects.containsKey(request.name())
                        && newerVersions.hasNext()) {
                      objects.clear();
                      objects.putAll(newerVersions.next());
                    }
                    super.get(request, callback);
                  }
                });
    List<Integer> lengths = new ArrayList<>();

    try (var reader = new DirectStoreReader(rewriting)) {
      reader.scanKey("acme", createLengthVisitor(lengths)).join();
    }

    assertThat(lengths).hasSize(1);
  }

  private static KeyVisitor createLengthVisitor(List<Integer> lengths) {
    return new KeyVisitor() {
      @Override
      public void onStart(long round, long version, boolean paused, long floorMillis) {
        lengths.clear();
      }

      @Override
      public void onEntry(Entry entry) {
        lengths.add(entry.value().length);
      }

      @Override
      public void onTimer(Timer timer) {}

      @Override
      public void onOutboxEntry(OutboxEntry entry) {}

      @Override
      public void onRequest(SavedRequest request) {}
    };
  }

  @Test
  void timesOutEachQueuedOperationWhenStoreIsSilent() {
    var settings = new StoreAccessSettings(1, 1, Duration.ofMillis(20));
    var silent =
        StoreWorkers.open(
            settings, (loop, index) -> new InMemoryObjectStore(objects, task -> {}, 10));
    try (var reader = new DirectStoreReader(silent)) {
      var first = reader.listKeys(null, 1);
      var second = reader.listKeys(null, 1);

      assertFailure(first, Reason.TIMEOUT, "cannot list keys");
      assertFailure(second, Reason.TIMEOUT, "20 ms");
    }
  }

  @Test
  void importsForLongerThanTheTimeoutWhilePagesAreStored() {
    var settings = new StoreAccessSettings(1, 1, Duration.ofSeconds(3));
    long latencyNanos = Duration.ofMillis(200).toNanos();
    var slow =
        StoreWorkers.open(
            settings,
            (loop, index) ->
                new InMemoryObjectStore(objects, task -> loop.schedule(latencyNanos, task), 10));
    try (var writer = new DirectStoreWriter(slow)) {
      var result =
          writer.importKey(
              "acme",
              content -> {
                for (int index = 0; index < 18; index++) {
                  content.put("value-" + index, new byte[1 << 20]);
                }
              });

      assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(ImportStatus.CREATED);
    }
  }

  /** Uses its own workers, so that the reader's cache stays empty. */
  private void importValue(int byteCount) {
    var writerWorkers =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT,
            (loop, index) -> new InMemoryObjectStore(objects, loop, 10));
    try (var writer = new DirectStoreWriter(writerWorkers)) {
      writer.importKey("acme", content -> content.put("value", new byte[byteCount])).join();
    }
  }

  private CompletableFuture<QueryResult<Long>> readLength(Runnable beforeRead) {
    Query<Empty, Long> query =
        Query.of(
            "length",
            1,
            Codec.EMPTY,
            Codec.LONG,
            (view, input) -> {
              beforeRead.run();
              return (long) view.get("value").length;
            });
    return new DirectStoreReader(workers).query("acme", query, Empty.INSTANCE);
  }

  private static void assertFailure(
      CompletableFuture<?> future, Reason reason, String messagePart) {
    assertThat(future)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .havingCause()
        .withMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            OrgledgerException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
  }
}
