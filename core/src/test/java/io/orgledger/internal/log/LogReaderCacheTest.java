package io.orgledger.internal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LogReaderCacheTest {
  private static final int LOG_COUNT = 8;
  private static final int INDEX_BYTES = 8 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private int indexReadCount;

  @Test
  void readsOnlyTheIndexesThatItCanReserve() {
    var store =
        new ForwardingObjectStore(
            new InMemoryObjectStore(
                objects, task -> scheduler.schedule(Duration.ofSeconds(1).toNanos(), task), 1000)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            indexReadCount += request.length() == INDEX_BYTES ? 1 : 0;
            delegate.get(request, callback);
          }
        };
    var budget = new MemoryBudget(64 << 20);
    var cache = new LogReaderCache(new StoreClient(store, scheduler, () -> true), 16 << 20);
    cache.limitIndexReads(budget.getAccount("indexes", MemoryBudget.Priority.LOAD), scheduler);
    List<LogReader.Result> results = new ArrayList<>();
    for (long logId = 1; logId <= LOG_COUNT; logId++) {
      Root root =
          Root.newBuilder()
              .setLogId(logId)
              .setState(LogState.LOG_STATE_SEALED)
              .addRuns(RunReference.newBuilder().setRunId(1).setIndexLength(INDEX_BYTES))
              .build();
      objects.put(
          ObjectNames.getRootName(logId), new Found(ObjectFormat.ROOT.encode(root), "etag"));
      cache.getReader(logId).readRecords(List.of(), results::add);
    }

    scheduler.runFor(Duration.ofMillis(1500));
    assertThat(indexReadCount).isEqualTo(1);

    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(results)
        .as("the runs are absent")
        .hasSize(LOG_COUNT)
        .hasOnlyElementsOfType(LogReader.Unreadable.class);
    assertThat(budget.getReservedBytes()).isZero();
  }
}
