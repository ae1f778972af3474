package io.orgledger.internal.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RunCacheTest {
  private static final String RUN_NAME = "run";
  private static final int RECORD_COUNT = 100;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final MemoryBudget budget = new MemoryBudget(256 << 20);
  private final MemoryBudget.Account account =
      budget.getAccount("runs", MemoryBudget.Priority.BACKGROUND);
  private final StoreClient store = new StoreClient(new CountingStore(), scheduler, () -> true);
  private final RunCache cache = new RunCache(scheduler, store, account);
  private final List<ByteString> records = new ArrayList<>();
  private final NavigableMap<Integer, GetResult> results = new TreeMap<>();
  private RunDirectory run;
  private int recordBytes;
  private int rangeReadCount;
  private int wholeReadCount;
  private boolean dropsWholeReads;

  private final class CountingStore extends ForwardingObjectStore {
    CountingStore() {
      super(
          new InMemoryObjectStore(
              objects, task -> scheduler.schedule(ofMillis(20).toNanos(), task), 1000));
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      boolean isWhole = request.length() > recordBytes;
      wholeReadCount += isWhole ? 1 : 0;
      rangeReadCount += isWhole ? 0 : 1;
      if (!isWhole || !dropsWholeReads) {
        delegate.get(request, callback);
      }
    }
  }

  @Test
  void readsRunOnceForManyKeysAndThenFreesIt() throws Exception {
    storeRun(5_000);

    readRecords(0, RECORD_COUNT / 2);
    readRecords(RECORD_COUNT / 2, RECORD_COUNT);

    assertRecordsWereRead(RECORD_COUNT);
    assertThat(rangeReadCount).isEqualTo(4);
    assertThat(wholeReadCount).isEqualTo(1);
    assertThat(budget.getReservedBytes()).isGreaterThanOrEqualTo(run.getRecordBytes());
    scheduler.runFor(ofSeconds(2));
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void readsOnlyTheRangesOfFewKeys() throws Exception {
    storeRun(5_000);

    readRecords(0, 4);

    assertRecordsWereRead(4);
    assertThat(wholeReadCount).isZero();
  }

  @Test
  void readsOnlyTheRangesOfALargeRun() throws Exception {
    storeRun(50_000);

    readRecords(0, RECORD_COUNT);

    assertRecordsWereRead(RECORD_COUNT);
    assertThat(wholeReadCount).isZero();
  }

  @Test
  void readsOnlyTheRangesWithoutFreeMemory() throws Exception {
    storeRun(5_000);
    account.createReservation().resize(budget.getWorkLimitBytes());

    readRecords(0, RECORD_COUNT);

    assertRecordsWereRead(RECORD_COUNT);
    assertThat(wholeReadCount).isZero();
  }

  @Test
  void readsTheRangesIfTheWholeReadIsLost() throws Exception {
    storeRun(5_000);
    dropsWholeReads = true;

    readRecords(0, RECORD_COUNT);

    assertRecordsWereRead(RECORD_COUNT);
    assertThat(wholeReadCount).isEqualTo(1);
  }

  @Test
  void readsTheIntactRecordsOfATruncatedRun() throws Exception {
    storeRun(5_000);
    ByteString body = objects.get(RUN_NAME).body();
    objects.put(RUN_NAME, new Found(body.substring(0, body.size() - 1), "etag"));

    readRecords(0, RECORD_COUNT);

    assertThat(((Found) results.remove(RECORD_COUNT - 1)).body().size()).isEqualTo(recordBytes - 1);
    assertRecordsWereRead(RECORD_COUNT - 1);
  }

  @Test
  void reportsAnAbsentRunToEachRead() throws Exception {
    storeRun(5_000);
    objects.clear();

    readRecords(0, RECORD_COUNT);

    assertThat(results.values()).hasSize(RECORD_COUNT).containsOnly(new Absent());
  }

  private void storeRun(int bytesPerRecord) throws CorruptObjectException {
    recordBytes = bytesPerRecord;
    RunIndex.Builder index = RunIndex.newBuilder();
    var random = new Random(1);
    for (int keyHash = 0; keyHash < RECORD_COUNT; keyHash++) {
      index
          .addKeyHashes(keyHash)
          .addKeyLengths(0)
          .addRounds(1)
          .addListings(Listing.LISTING_ACQUIRED_VALUE)
          .addLastVersions(1)
          .addNextDueMillis(0)
          .addRecordLengths(recordBytes);
      byte[] bytes = new byte[recordBytes];
      random.nextBytes(bytes);
      records.add(ByteString.copyFrom(bytes));
    }
    ByteString frame = ObjectFormat.RUN_INDEX.encode(index.build());
    run = new RunDirectory(RUN_NAME, 1, frame);
    objects.put(RUN_NAME, new Found(frame.concat(ByteString.copyFrom(records)), "etag"));
  }

  private void readRecords(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      int recordIndex = index;
      long offset = run.getRecordOffset() + (long) index * recordBytes;
      cache.readRange(
          run,
          GetRequest.ofRange(RUN_NAME, offset, recordBytes),
          store,
          result -> assertThat(results.put(recordIndex, result)).isNull());
    }
    scheduler.runFor(ofMillis(300));
  }

  private void assertRecordsWereRead(int recordCount) {
    assertThat(results.values())
        .map(result -> ((Found) result).body())
        .containsExactlyElementsOf(records.subList(0, recordCount));
  }
}
