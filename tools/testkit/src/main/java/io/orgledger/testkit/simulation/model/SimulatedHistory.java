package io.orgledger.testkit.simulation.model;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The production {@link HistoryReader} in a simulated process, and the failures it may report. */
public final class SimulatedHistory {
  /** Above all values of a run. */
  private static final long MAX_READ_BYTES = 1 << 30;

  private final SimulatedWorld world;
  private final StoreAudit audit;
  private final HistoryReader reader;

  /** Whether the cluster had feature level 3 before its first write. */
  private final boolean hasAllRecords;

  public SimulatedHistory(SimulatedWorld world, StoreAudit audit, String processName) {
    this.world = world;
    this.audit = audit;
    SimulatedProcess process = world.startProcess(processName);
    var worker =
        new StoreWorker(
            process,
            process.getStore(),
            Runnable::run,
            DirectHistoryReader.SETTINGS,
            new MemoryBudget(Integer.MAX_VALUE).getAccount("read", MemoryBudget.Priority.REQUEST));
    reader =
        new DirectHistoryReader(() -> new StoreWorkers(List.of(worker), () -> {}), MAX_READ_BYTES);
    hasAllRecords = world.getFeatureLevels().isKnownToAll(FeatureLevel.LEVEL_3);
  }

  public HistoryReader getReader() {
    return reader;
  }

  /** Passes on the value or the failure in an event of its own, where a violation ends the run. */
  public <T> void awaitRead(
      CompletableFuture<T> read, BiConsumer<@Nullable T, @Nullable Throwable> callback) {
    var unused =
        read.whenComplete(
            (value, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              world.schedule(0, () -> callback.accept(value, cause));
            });
  }

  /** Checks that the history of {@code key} or the faults explain the failure of a read. */
  public void checkFailure(String key, Throwable failure, boolean hasFaults, boolean isErased) {
    boolean mayLackRecords =
        !hasAllRecords
            || isErased
            || audit.getArchive().getManifest(HistoryNames.getPartition(key)).getStartTime() > 0
            || String.valueOf(failure.getMessage()).contains("is before the retention");
    String headName = ObjectNames.getHeadName(key);
    if (hasFaults
        && world.getStore().wasHiddenSince(headName, /* startNanos= */ 0)
        && String.valueOf(failure.getMessage()).contains("object " + headName + ": ")) {
      return;
    }
    Violation.check(
        failure instanceof RejectedException rejection
            ? mayLackRecords && rejection.getCode().equals(ErrorCodes.HISTORY_UNAVAILABLE)
            : hasFaults
                && failure instanceof OrgledgerException exception
                && exception.getReason() == OrgledgerException.Reason.TIMEOUT,
        "history: key=%s: a read of the past fails with %s",
        key,
        failure);
  }
}
