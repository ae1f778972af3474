package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.api.Query;
import io.orgledger.internal.time.RetentionPeriods;
import io.orgledger.ledger.Ledger;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.check.Findings;
import io.orgledger.testkit.check.HistoryChecker;
import io.orgledger.testkit.check.Property;
import io.orgledger.testkit.history.FinalStateQuery;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ledger's part of one seed: its load during the faults, and the check of its history. */
public final class LedgerRun {
  private static final RunNames NAMES = new RunNames("m");
  private static final Query<Empty, FinalState> FINAL_STATE = FinalStateQuery.create(NAMES);
  private static final Duration MAX_PERIOD_END_LEAD = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The time that a key with pending work may go without a saved write. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  /** Ends the wait for a key that saves writes forever without finishing its work. */
  private static final Duration WORK_TIMEOUT = Duration.ofMinutes(5);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final List<HistoryRecord> history = new ArrayList<>();
  private final StoreInspector inspector;
  private final SimulatedReceiver receiver;
  private final RecordingClient client;
  private final LedgerWorkload workload;
  private final PeriodWorkload periods;
  private final JobEditWorkload jobEdits;
  private final ErasureWorkload erasures;

  /** Null if the cluster keeps no history. */
  private final @Nullable RestoreWorkload restores;

  private final int keyCount;

  private LedgerRun(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    world = cluster.getWorld();
    inspector = new StoreInspector(cluster);
    receiver = new SimulatedReceiver(world, sampler, inspector, history);
    client = new RecordingClient(cluster, sampler, NAMES);
    periods = new PeriodWorkload(world, sampler, NAMES, client, receiver);
    workload = new LedgerWorkload(world, sampler, NAMES, client);
    jobEdits = new JobEditWorkload(world, sampler, NAMES, client, workload.getKeyCount());
    erasures = new ErasureWorkload(cluster, sampler, inspector);
    restores =
        cluster.getSettings().engine().history().isEnabled() ? new RestoreWorkload(cluster) : null;
    keyCount = workload.getKeyCount() + 1;
  }

  /** Registers the ledger with a cluster that has no replica yet, and starts the load. */
  public static LedgerRun start(SimulatedCluster cluster, Sampler sampler) {
    var run = new LedgerRun(cluster, sampler);
    if (run.restores == null) {
      cluster.setOtherApplication(Ledger.newApplication(run.receiver));
    } else {
      cluster.setOtherApplication(run.restores.createApplication(run.receiver));
      run.restores.start();
    }
    run.workload.start();
    run.periods.start();
    run.erasures.start();
    run.jobEdits.start();
    return run;
  }

  /** Ends the load and the receiver's failures. Jobs and webhooks go on. */
  public void stop() {
    workload.stop();
    periods.stop();
    erasures.stop();
    jobEdits.stop();
    if (restores != null) {
      restores.stop();
    }
    client.stop();
    receiver.stopFailures();
  }

  /**
   * Completes all work on the recovered cluster, checks the history, and returns how many items
   * each check covered.
   */
  public Map<Property, Long> finish() {
    periods.settleBeforeLateAnswer();
    periods.collectOpenInvoices();
    erasures.checkErasure();
    if (restores != null) {
      restores.checkFinalState();
    }
    workload.sendClosingInvoices();
    jobEdits.sendFinalResume();
    client.resolveWrites();
    // This makes every one-time job and every webhook due, whatever its backoff.
    world.advanceWallClocks(
        RetryPolicy.DEFAULT.attemptTimeout().plus(RetryPolicy.DEFAULT.maxBackoff()).plusMinutes(1));
    long settledMillis = world.getWallMillis();
    waitForWork(settledMillis)
        .forEach(state -> history.add(HistoryRecord.newBuilder().setFinalState(state).build()));
    client
        .getAttempts()
        .forEach(attempt -> history.add(HistoryRecord.newBuilder().setAttempt(attempt).build()));
    Header.Builder header =
        Header.newBuilder()
            .setMeter(NAMES.meter())
            .setKeyCount(workload.getBusyKeyCount())
            .setPartitionCount(1)
            .setIsQuiescent(true);
    history.add(HistoryRecord.newBuilder().setHeader(header).build());
    history.add(HistoryRecord.newBuilder().setSettledMicros(settledMillis * 1_000).build());
    Findings findings = HistoryChecker.checkRecords(history, this::isRejectedAsFuture);
    Violation.check(
        findings.countViolations() == 0,
        "ledger: %s",
        String.join("; ", findings.describeViolations()));
    Map<Property, Long> counts = new EnumMap<>(Property.class);
    for (Property property : Property.values()) {
      counts.put(property, findings.getCheckedCount(property));
    }
    return counts;
  }

  /** Returns whether both clocks of a replica have shown the time of {@code attempt} as future. */
  private boolean isRejectedAsFuture(Attempt attempt) {
    // An attempt that does not record its time has none after the start.
    long millis =
        attempt.getTimeMillis() == 0 ? SimulatedWorld.START_WALL_MILLIS : attempt.getTimeMillis();
    // The recorded times are rounded down to microseconds.
    long endMicros = attempt.getStartMicros() + attempt.getDurationMicros() + 1;
    long endNanos = (endMicros - SimulatedWorld.START_WALL_MILLIS * 1_000) * 1_000;
    return switch (attempt.getKind()) {
      case INVOICE, PERIOD_INVOICE ->
          attempt.getErrorCode().equals(ErrorCodes.INVALID)
              && cluster.haveBothClocksPreceded(millis - MAX_PERIOD_END_LEAD.toMillis(), endNanos);
      case EVENT, PERIOD_EVENT ->
          attempt.getErrorCode().equals(ErrorCodes.OUTSIDE_WINDOW)
              && cluster.haveBothClocksPreceded(millis - RetentionPeriods.FUTURE_MILLIS, endNanos);
      default -> false;
    };
  }

  /** Returns all states at an instant at which none has pending work. */
  private List<FinalState> waitForWork(long settledMillis) {
    long startNanos = world.getNanos();
    long[] versions = new long[keyCount];
    long[] progressNanos = new long[versions.length];
    while (true) {
      List<FinalState> states = new ArrayList<>();
      boolean isPending = false;
      for (int keyIndex = 0; keyIndex < versions.length; keyIndex++) {
        String key = KeySpace.getKey(keyIndex);
        FinalState state =
            FinalStateQuery.toState(keyIndex, inspector.runQuery(key, FINAL_STATE, Empty.INSTANCE));
        states.add(state);
        if (state.getVersion() != versions[keyIndex]) {
          versions[keyIndex] = state.getVersion();
          progressNanos[keyIndex] = world.getNanos();
        }
        if (FinalStateQuery.hasPendingWork(state, settledMillis)) {
          isPending = true;
          Violation.check(
              world.getNanos() - progressNanos[keyIndex] < IDLE_TIMEOUT.toNanos()
                  && world.getNanos() - startNanos < WORK_TIMEOUT.toNanos(),
              "ledger: key=%s still has %d undelivered webhooks, or a job due before %d: next run at %d",
              key,
              state.getPendingWebhookCount(),
              settledMillis,
              state.getJob().getNextRunMillis());
        }
      }
      if (!isPending) {
        return states;
      }
      world.runFor(POLL_INTERVAL);
    }
  }
}
