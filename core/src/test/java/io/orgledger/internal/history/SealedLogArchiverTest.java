package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SealedLogArchiverTest {
  private static final int LOG_COUNT = 16;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final MemoryBudget budget = new MemoryBudget(16 << 20);

  @Test
  void decompressesOnlyTheLogsThatFitWhileTheStoreIsSlow() {
    var store =
        new ForwardingObjectStore(
            new InMemoryObjectStore(
                objects, task -> scheduler.schedule(Duration.ofSeconds(1).toNanos(), task), 1000)) {
          @Override
          public FeatureLevel getFeatureLevel() {
            return FeatureLevel.LEVEL_3;
          }
        };
    var archiver =
        new SealedLogArchiver(
            scheduler,
            new StoreClient(store, scheduler, () -> true),
            HistorySettings.DEFAULT,
            budget.getAccount("archive", MemoryBudget.Priority.LOAD),
            reason -> {
              throw new AssertionError(reason);
            });
    List<Long> archivedLogIds = new ArrayList<>();
    for (long logId = 1; logId <= LOG_COUNT; logId++) {
      Root root = createRoot(logId);
      objects.put(ObjectNames.getRootName(logId), new Found(root.toByteString(), "etag"));
      archiver.archiveLog(root, "etag", record -> true, () -> archivedLogIds.add(root.getLogId()));
    }

    scheduler.runFor(Duration.ofMillis(500));
    assertThat(budget.getReservedBytes()).isBetween(1L, budget.getWorkLimitBytes());

    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(archivedLogIds).hasSize(LOG_COUNT);
    assertThat(objects.keySet())
        .filteredOn(name -> name.startsWith(ObjectNames.INTERVAL_PREFIX))
        .hasSize(2 * LOG_COUNT);
    assertThat(budget.getReservedBytes()).isZero();
  }

  private static Root createRoot(long logId) {
    var records = new ArchiveFixture();
    var random = new SplittableRandom(logId);
    RecordBatch.Builder batch = RecordBatch.newBuilder();
    for (int index = 0; index < 10; index++) {
      byte[] input = new byte[100_000];
      random.nextBytes(input);
      batch.addChanges(ChangeBlocks.compressRecords(records.createRecord("org", input)));
    }
    return Root.newBuilder().setLogId(logId).addBatches(batch.build().toByteString()).build();
  }
}
