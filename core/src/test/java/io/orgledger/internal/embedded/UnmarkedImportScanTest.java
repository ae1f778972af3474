package io.orgledger.internal.embedded;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.orgledger.api.KeyPage;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.transfer.DueIndexClient;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The scan of a cluster whose only key is unreadable at first. */
class UnmarkedImportScanTest {
  private static final String KEY = "acme";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private QueryResult<ScheduleStatus> takeoverResult =
      new QueryResult<>(QueryResult.Status.UNAVAILABLE, 0, 0, null, "", "");
  private int takeoverAttemptCount;

  @ParameterizedTest
  @EnumSource(names = {"IDLE", "SCHEDULED", "PAUSED", "PAUSED_UNCOUNTED"})
  void acquiresTimedOutKeyAfterTheFault(ScheduleStatus status) {
    finishScan(Reason.TIMEOUT);

    takeoverAttemptCount = 0;
    takeoverResult = new QueryResult<>(QueryResult.Status.OK, 1, 1, status, "", "");
    scheduler.runFor(Duration.ofMinutes(3));

    assertThat(takeoverAttemptCount).isEqualTo(1);
    assertThat(objects).doesNotContainKey(ObjectNames.getDueMarkerName(KEY));
    assertThat(objects.containsKey(ObjectNames.getPauseMarkerName(KEY)))
        .isEqualTo(status == ScheduleStatus.PAUSED_UNCOUNTED);
  }

  @Test
  void skipsDamagedKey() {
    finishScan(Reason.CORRUPT);

    assertThat(takeoverAttemptCount).isZero();
  }

  private void finishScan(Reason reason) {
    var failure = new OrgledgerException(reason, "injected", null, /* limitedToKey= */ true);
    StoreReader reader =
        createFake(
            StoreReader.class,
            Map.of("listKeys", () -> completedFuture(new KeyPage(List.of(KEY), null))));
    Replica replica =
        createFake(
            Replica.class,
            Map.of(
                "isReady", () -> true,
                "getName", () -> "a",
                "getStoreReader", () -> reader,
                "queryWithoutTakeover", () -> failedFuture(new CompletionException(failure)),
                "query", this::attemptTakeover));
    View view = new View(List.of(new Member(1, "a", 1, "a:1", Member.State.JOINED)));
    var store =
        new StoreClient(
            new InMemoryObjectStore(objects, scheduler::execute, 10), scheduler, () -> true);
    var markers = new ImportMarkers(scheduler, store, replica, () -> view);

    new DueImportMonitor(
            markers,
            new DueIndexClient(
                markers.scheduler(), (request, timeoutNanos, callback) -> fail("no key is idle")))
        .pollMarkers();
    new UnmarkedImportScan(markers).continueScan();
    scheduler.runFor(Duration.ofMinutes(3));

    assertThat(objects.get(ObjectNames.IMPORT_SCAN).body()).isEmpty();
  }

  private Object attemptTakeover() {
    takeoverAttemptCount++;
    return completedFuture(takeoverResult);
  }

  private static <T> T createFake(Class<T> type, Map<String, Supplier<Object>> methodsByName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> methodsByName.get(method.getName()).get()));
  }
}
