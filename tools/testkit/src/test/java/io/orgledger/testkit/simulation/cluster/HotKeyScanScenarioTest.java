package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.Timer;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A whole-key store read with a visitor that is slower than the key's checkpoints. */
class HotKeyScanScenarioTest {
  private static final Duration VISITOR_DELAY = Duration.ofSeconds(2);
  private static final int MAX_WRITE_COUNT = 10_000;

  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final SimulatedReplica a = scenario.startReplica("a");
  private final RecordingVisitor visitor = new RecordingVisitor();

  @Test
  void finishesWithOneVersionWhileWritesContinue() {
    scenario.saveWrites(a, 300);

    CompletableFuture<Void> scan = startScan();
    for (int count = 0; count < MAX_WRITE_COUNT && !scan.isDone(); count++) {
      scenario.saveWrites(a, 1);
    }

    assertThat(scan).isCompleted();
    assertThat(visitor.startCount).isEqualTo(2);
    assertThat(visitor.version).isBetween(300L, scenario.audit.getSavedVersion(KEY) - 100);
    assertThat(visitor.requestVersions)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, visitor.version).boxed().toList());
  }

  @Test
  void reportsCorruptionWhenManyPagesAreLost() {
    for (int index = 0; index < 200; index++) {
      scenario.saveWrite(a, scenario.cluster.createWrite(KEY, Kind.PUT, index, 100, true));
    }
    scenario.waitForCheckpoint();
    a.getProcess().crash();
    scenario.store.getObjects().keySet().removeIf(name -> name.startsWith(ObjectNames.PAGE_PREFIX));

    CompletableFuture<Void> scan = startScan();
    scenario.waitUntil(scan::isDone);

    assertThat(scan)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            OrgledgerException.class,
            e -> assertThat(e.getReason()).isEqualTo(OrgledgerException.Reason.CORRUPT));
  }

  private CompletableFuture<Void> startScan() {
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    Executor slowExecutor = task -> scenario.world.schedule(VISITOR_DELAY.toNanos(), task);
    var worker =
        new StoreWorker(
            process,
            process.getStore(),
            slowExecutor,
            StoreAccessSettings.DEFAULT,
            new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20))
                .getAccount("store_access", MemoryBudget.Priority.REQUEST));
    return new DirectStoreReader(new StoreWorkers(List.of(worker), () -> {})).scanKey(KEY, visitor);
  }

  private static final class RecordingVisitor implements KeyVisitor {
    final List<Long> requestVersions = new ArrayList<>();
    int startCount;
    long version;

    @Override
    public void onStart(long round, long newVersion, boolean paused, long requestFloorMillis) {
      startCount++;
      version = newVersion;
      requestVersions.clear();
    }

    @Override
    public void onEntry(Entry entry) {}

    @Override
    public void onTimer(Timer timer) {}

    @Override
    public void onOutboxEntry(OutboxEntry entry) {}

    @Override
    public void onRequest(SavedRequest request) {
      requestVersions.add(request.version());
    }
  }
}
