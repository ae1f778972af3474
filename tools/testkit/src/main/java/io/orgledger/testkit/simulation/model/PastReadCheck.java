package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Queries random past versions and times through the production reader, against the model. */
public final class PastReadCheck {
  private static final Duration READ_GAP = Duration.ofMillis(700);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final SimulatedWorld world;
  private final StoreAudit audit;
  private final ReferenceModel model;
  private final List<String> keys;
  private final SimulatedHistory history;
  private final RandomGenerator random;
  private int pendingCount;
  private boolean isStopped;

  public PastReadCheck(
      SimulatedWorld world, StoreAudit audit, ReferenceModel model, List<String> keys) {
    this.world = world;
    this.audit = audit;
    this.model = model;
    this.keys = keys;
    history = new SimulatedHistory(world, audit, "past-reader");
    random = new SplittableRandom(~world.getSeed());
    scheduleRead();
  }

  private void scheduleRead() {
    world.schedule(
        READ_GAP.toNanos(),
        () -> {
          if (!isStopped) {
            readRandomPoint(/* hasFaults= */ true);
            scheduleRead();
          }
        });
  }

  /** Ends the reads with one that must not time out. No fault may be active. */
  public void finish() {
    isStopped = true;
    world.waitUntil(() -> pendingCount == 0, TIMEOUT);
    readRandomPoint(/* hasFaults= */ false);
    world.waitUntil(() -> pendingCount == 0, TIMEOUT);
  }

  private void readRandomPoint(boolean hasFaults) {
    String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
    long savedVersion = audit.getSavedVersion(key);
    long version = savedVersion - random.nextLong(1 + random.nextLong(1 + savedVersion));
    long time = audit.getArchive().getWriteTime(key, version);
    PastPoint point =
        time > 0 && random.nextBoolean()
            ? PastPoint.ofTime(StoredChange.toInstant(time))
            : PastPoint.ofVersion(version);
    pendingCount++;
    history.awaitRead(
        history.getReader().queryAt(key, point, SimulatedApplication.QUERY, Empty.INSTANCE),
        (result, failure) -> {
          pendingCount--;
          if (result != null) {
            check(
                result.version() == version,
                "history: key=%s: a read of version %d at %s has version %d",
                key,
                version,
                point.time(),
                result.version());
            model.checkPastRead(key, result.requireValue());
          } else {
            boolean isErased = model.getHistory(key).isErased(version, audit.getSavedVersion(key));
            history.checkFailure(key, requireNonNull(failure), hasFaults, isErased);
          }
        });
  }
}
