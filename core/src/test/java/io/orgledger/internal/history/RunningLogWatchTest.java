package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.Interval.Kind;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A replica that cannot reach a standby must distinguish a running fleet from delayed puts. */
class RunningLogWatchTest {
  private static final int LOG_COUNT = 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private int reportCount;

  RunningLogWatchTest() {
    putIntervals(Kind.KIND_OPEN, 0, 100);
    putIntervals(Kind.KIND_OPEN, 100, 200);
    var store = new InMemoryObjectStore(objects, scheduler::execute, 1000);
    new RunningLogWatch(
            scheduler, new StoreClient(store, scheduler, () -> true), () -> reportCount++)
        .start();
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @Test
  void ignoresOneDelayedPutOfEachLog() {
    putIntervals(Kind.KIND_OPEN, 200, 300);

    assertThat(reportCount).isZero();
  }

  @Test
  void ignoresArchivalOfSealedLogs() {
    putIntervals(Kind.KIND_OPEN, 200, 300);
    putIntervals(Kind.KIND_SEALED, 300, 400);
    putIntervals(Kind.KIND_END, 300, 400);

    assertThat(reportCount).isZero();
  }

  @Test
  void reportsSecondNewObjectOfOneLog() {
    putIntervals(Kind.KIND_OPEN, 200, 300);
    putIntervals(Kind.KIND_OPEN, 300, 400);

    assertThat(reportCount).isOne();
  }

  /** Stores one object of each log, one second apart. The log id is added to their times. */
  private void putIntervals(Kind kind, long startTime, long endTime) {
    for (int logId = 1; logId <= LOG_COUNT; logId++) {
      Interval interval =
          Interval.newBuilder()
              .setLogId(logId)
              .setKind(kind)
              .setStartTime(startTime == 0 ? 0 : startTime + logId)
              .setEndTime(endTime + logId)
              .build();
      objects.put(HistoryNames.getIntervalName(interval), new Found(ByteString.EMPTY, "etag"));
      scheduler.runFor(Duration.ofSeconds(1));
    }
  }
}
