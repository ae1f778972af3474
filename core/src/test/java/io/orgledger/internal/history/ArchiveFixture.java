package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Interval objects as 0.3.0 stored them, and their readers within one memory budget. */
final class ArchiveFixture {
  private static final Duration STORE_LATENCY = Duration.ofMillis(20);

  final ManualScheduler scheduler = new ManualScheduler();
  final MemoryBudget budget = new MemoryBudget(64 << 20);

  /** The size of the largest body that a read has returned. */
  long maxBodyBytes;

  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final StoreClient store = createClient(objects);
  private final ArchiveMemory memory =
      new ArchiveMemory(
          budget.getAccount("history", MemoryBudget.Priority.HISTORY_READ), scheduler);
  private final Map<String, ChangeRecord> lastRecordsByKey = new HashMap<>();
  private final Map<Long, Interval> lastIntervalsByLogId = new HashMap<>();
  private long time;

  /** Returns a key of {@code partition}. */
  static String findKey(int partition, int index) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "org-" + index + "-" + number)
        .filter(key -> HistoryNames.getPartition(key) == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Like a real store, this one returns copies. */
  private StoreClient createClient(NavigableMap<String, Found> content) {
    ObjectStore bucket =
        new InMemoryObjectStore(
            content, task -> scheduler.schedule(STORE_LATENCY.toNanos(), task), 1000);
    var copying =
        new ForwardingObjectStore(bucket) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            delegate.get(
                request,
                result -> {
                  if (result instanceof Found found) {
                    maxBodyBytes = Math.max(maxBodyBytes, found.body().size());
                    callback.accept(
                        new Found(
                            ByteString.copyFrom(found.body().asReadOnlyByteBuffer()),
                            found.etag()));
                  } else {
                    callback.accept(result);
                  }
                });
          }
        };
    return new StoreClient(copying, scheduler, () -> true);
  }

  /** Returns the next record of {@code key}, packed, or its reference without a length. */
  WireBuffer createRecord(String key, byte[] input) {
    ChangeRecord last = lastRecordsByKey.getOrDefault(key, ChangeRecord.getDefaultInstance());
    ChangeRecord message = ChangeRecord.newBuilder().setKey(key).setRound(1).build();
    ChangeRecord position =
        message.toBuilder()
            .setVersion(last.getVersion() + 1)
            .setTime(++time)
            .setPreviousTime(last.getTime())
            .build();
    lastRecordsByKey.put(key, position);
    WireBuffer record =
        packRecord(position, message.toBuilder().setInput(ByteString.copyFrom(input)).build());
    if (input.length <= HistorySettings.DEFAULT.maxInlineBytes()) {
      return record;
    }
    objects.put(
        HistoryNames.getLargeRecordName(position),
        new Found(ChangeBlocks.encodeBlock(record), "etag"));
    return packRecord(position, message.toBuilder().setIsReference(true).build());
  }

  /**
   * Returns the next record of {@code key}, which a takeover has carried since {@code writeTime}.
   */
  WireBuffer createCarriedRecord(String key, long writeTime) {
    createRecord(key, new byte[0]);
    return packRecord(
        lastRecordsByKey.get(key),
        ChangeRecord.newBuilder().setKey(key).setRound(1).setWriteTime(writeTime).build());
  }

  /** Reads the first page of {@code range}, which ends after one record. */
  ArchiveResult readFirstRecord(String key, KeyRange range) {
    ChangeRecord last = lastRecordsByKey.get(key);
    List<ArchiveResult> results = new ArrayList<>();
    new ArchiveReader(scheduler, store)
        .readKey(
            new KeyPosition(key, last.getVersion(), last.getTime(), 0, false),
            range,
            1,
            results::add);
    runUntilIdle();
    return results.get(0);
  }

  private static WireBuffer packRecord(ChangeRecord position, ChangeRecord message) {
    ByteBuffer header =
        ByteBuffer.allocate(4 * Long.BYTES + Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(Text.computeHash(position.getKey()))
            .putLong(position.getTime())
            .putLong(position.getTime() - position.getPreviousTime())
            .putLong(position.getVersion())
            .putInt(message.getSerializedSize());
    var record = new WireBuffer(header.capacity() + message.getSerializedSize());
    record.writeBytes(header.array(), 0, header.capacity());
    record.writeBytes(message.toByteString());
    return record;
  }

  /** Stores the next interval object of {@code logId}. */
  void putInterval(long logId, List<WireBuffer> records) {
    Interval last = lastIntervalsByLogId.getOrDefault(logId, Interval.getDefaultInstance());
    Interval header =
        Interval.newBuilder()
            .setLogId(logId)
            .setStartTime(last.getEndTime())
            .setEndTime(time)
            .setClosedTime(time)
            .build();
    lastIntervalsByLogId.put(logId, header);
    objects.put(
        ObjectNames.MEMBER_PREFIX + ObjectNames.formatLogId(logId) + ".a",
        new Found(ByteString.EMPTY, "etag"));
    IntervalBuilder.buildObject(
        scheduler,
        records,
        HistorySettings.DEFAULT.blockBytes(),
        header,
        (interval, body) ->
            objects.put(HistoryNames.getIntervalName(interval), new Found(body, "etag")));
    scheduler.runFor(Duration.ZERO);
  }

  /** Runs one pass of the maintainer of {@code partition}, which must ingest all records. */
  void ingestPartition(int partition) {
    var maintainer =
        new PartitionMaintainer(
            partition, scheduler, store, HistorySettings.DEFAULT, memory, new Metrics());
    IntervalListing.load(
        store, listing -> maintainer.runPass(listing, 0, Long.MAX_VALUE, hasChanged -> {}));
    runUntilIdle();
    assertThat(maintainer.hasCompletedErasures(time)).isTrue();
  }

  /** Reads the whole feed with concurrent consumers, and returns the record count of each. */
  int[] readFeeds(int consumerCount) {
    int[] counts = new int[consumerCount];
    for (int index = 0; index < consumerCount; index++) {
      int consumer = index;
      Map<String, Long> versionsByKey = new HashMap<>();
      readFeed(
          FeedCursor.ofOldest(0, 1),
          record -> {
            assertThat(record.getInput()).isNotEqualTo(ByteString.EMPTY);
            assertThat(record.getVersion())
                .isEqualTo(versionsByKey.merge(record.getKey(), 1L, Long::sum));
            counts[consumer]++;
          });
    }
    runUntilIdle();
    return counts;
  }

  private void readFeed(FeedCursor cursor, Consumer<ChangeRecord> visitor) {
    new FeedRead(
            scheduler,
            store,
            memory,
            cursor,
            new FeedRead.Limits(1000, 2 << 20, Long.MAX_VALUE),
            byteCount -> {},
            page -> {
              page.records().forEach(visitor);
              if (page.hasMore()) {
                readFeed(page.cursor(), visitor);
              }
            },
            failure -> {
              throw new AssertionError(failure);
            })
        .start();
  }

  /** Reads all records of {@code key} with concurrent scans, and returns the count of each. */
  int[] scanKey(String key, int scanCount) {
    ChangeRecord last = lastRecordsByKey.getOrDefault(key, ChangeRecord.getDefaultInstance());
    int[] counts = new int[scanCount];
    for (int index = 0; index < scanCount; index++) {
      int scan = index;
      new KeyStream(
              scheduler,
              store,
              memory,
              new KeyPosition(key, last.getVersion(), last.getTime(), 0, false),
              null,
              KeyRange.ofVersions(0, Long.MAX_VALUE),
              records -> {
                counts[scan] += records.size();
                return true;
              },
              failure -> assertThat(failure).isNull())
          .start();
    }
    runUntilIdle();
    return counts;
  }

  /** Ships all partitions to an inbox at once, and returns the most large records in transit. */
  int shipPartitions() {
    int[] transitCounts = {0, 0};
    var source =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, scheduler::execute, 1000)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            if (request.length() == 0
                && HistoryNames.parseLargeRecordName(request.name()) != null) {
              transitCounts[1] = Math.max(transitCounts[1], ++transitCounts[0]);
              scheduler.schedule(STORE_LATENCY.toNanos(), () -> transitCounts[0]--);
            }
            delegate.get(request, callback);
          }
        };
    NavigableMap<String, Found> inbox = new TreeMap<>();
    StoreClient inboxStore = createClient(inbox);
    var primary = new StoreClient(source, scheduler, () -> true);
    List<InboxWriter.Position> positions = new ArrayList<>();
    ArchiveListing.loadFinal(
        store,
        time,
        listing -> {
          for (int partition = 0; partition < HistoryNames.PARTITION_COUNT; partition++) {
            new InboxWriter(partition, scheduler, inboxStore, HistorySettings.DEFAULT, memory)
                .shipRecords(
                    primary,
                    listing,
                    StandbyProgress.Partition.getDefaultInstance(),
                    positions::add,
                    failure -> {
                      throw new AssertionError(failure);
                    });
          }
        });
    runUntilIdle();
    assertThat(positions)
        .hasSize(HistoryNames.PARTITION_COUNT)
        .allMatch(position -> position.shippedTime() == time);
    assertThat(listLargeRecords(inbox.keySet())).isEqualTo(listLargeRecords(objects.keySet()));
    return transitCounts[1];
  }

  private static List<String> listLargeRecords(Set<String> names) {
    return names.stream().filter(name -> HistoryNames.parseLargeRecordName(name) != null).toList();
  }

  private void runUntilIdle() {
    scheduler.runFor(Duration.ofHours(1));
    assertThat(budget.getReservedBytes()).isZero();
  }
}
