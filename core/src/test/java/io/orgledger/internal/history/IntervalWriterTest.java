package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalWriterTest {
  /** Each commit has 64 KB, and the store has no latency. */
  @ParameterizedTest
  @CsvSource({
    // Objects of 512 KB, which are 400 ms apart.
    "50, 64, 16",
    // Objects of 1.6 MB, which are 250 ms apart.
    "10, 64, 5",
    // Objects of 2 MB, except for the first.
    "1, 64, 4",
    // Objects of 512 KB, which leave room in a small limit.
    "1, 8, 16"
  })
  void putsLargerObjectsFromBusyLog(int commitMillis, int maxPendingMegabytes, int expectedCount) {
    var archive = new ArchiveFixture();
    var scheduler = archive.scheduler;
    var bucket = new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000);
    var store = new StoreClient(bucket, scheduler, () -> true);
    var metrics = new Metrics();
    var writer =
        new IntervalWriter(
            /* logId= */ 1,
            scheduler,
            HistorySettings.DEFAULT,
            store,
            new Uploader(store, Uploader.LogConfirmation.NONE),
            new CausalClock(scheduler::getWallMillis),
            () -> Long.MAX_VALUE,
            List::of,
            new PooledReservation(
                archive.budget.getAccount("change_records", MemoryBudget.Priority.REQUEST)),
            (long) maxPendingMegabytes << 20,
            metrics);

    for (int count = 0; count < 128; count++) {
      WireBuffer record = archive.createRecord("acme", new byte[64 << 10]);
      var chunk = new ChangeChunk(0);
      chunk.records.writeBytes(record.toByteString());
      writer.addChunk(chunk, /* isLogAttached= */ true);
      writer.onChunkSaved(chunk);
      scheduler.runFor(Duration.ofMillis(commitMillis));
    }

    assertThat(metrics.getValues())
        .containsEntry("history_interval_objects_total", (long) expectedCount);
  }
}
