package io.orgledger.testkit.simulation.swarm;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.StandbyCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed of a standby that follows a primary under load and faults, and is then promoted with or
 * without that primary (safety rules 53 to 57). A primary that counts as lost keeps running.
 */
public final class StandbySimulation {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final Workload workload;
  private final StandbyWorkload accounts;
  private final StandbyFaults standby;
  private final StandbyCheck standbyCheck;
  private final ProcessFaults processes;
  private final ZonalFaults zonal;
  private final FaultInjector faults;
  private boolean isPromoting;
  private boolean hasFaults = true;

  /** How a promotion has ended, and the number of saved writes that it has lost. */
  public record Result(boolean isLossless, long lostWriteCount, int incompleteKeyCount) {}

  private StandbySimulation(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    world.getFeatureLevels().setLevel(FeatureLevel.LATEST);
    SwarmSettings.sampleStreams(cluster, sampler);
    workload = new Workload(cluster, sampler);
    accounts = new StandbyWorkload(cluster, sampler);
    standby = new StandbyFaults(cluster, sampler);
    standbyCheck =
        new StandbyCheck(
            world, standby.getStore(), cluster.getAudit(), cluster.getModel(), workload.getKeys());
    processes = new ProcessFaults(cluster, sampler);
    zonal = new ZonalFaults(cluster, processes);
    faults = new FaultInjector(cluster, sampler, processes, new BlockingFaults(cluster, sampler));
  }

  /** Runs {@code seed}, and throws at a violation. A trace does not change the run. */
  public static Result run(long seed, @Nullable Consumer<String> traceSink) {
    for (var seeds = new SplittableRandom(seed); true; ) {
      var world = new SimulatedWorld(seeds.nextLong());
      var sampler = new Sampler(new SplittableRandom(world.getRandom().nextLong()));
      SimulatedCluster cluster = SwarmSettings.createCluster(world, sampler);
      // A standby needs a history that outlasts the outages of its replicators.
      if (cluster.getSettings().engine().history().retentionMillis() > TIMEOUT.toMillis()) {
        if (traceSink != null) {
          world.setTraceSink(traceSink);
        }
        return new StandbySimulation(cluster, sampler).runPhases();
      }
    }
  }

  private Result runPhases() {
    cluster.setStartListener(
        replica -> {
          replica.setClusterRecord(world.getFeatureLevels().getClusterRecord());
          if (isPromoting) {
            replica.allowFatalError();
          }
        });
    zonal.start();
    for (int count = sampler.random().nextInt(1, 5); count > 0; count--) {
      processes.startNewReplica();
    }
    pollClusterRecord();
    workload.start();
    accounts.start();
    faults.start();
    world.runFor(sampler.sampleMillis(100, 10_000));
    standby.startReplicators();
    if (!world.runUntil(this::isSeeded, Duration.ofSeconds(25)) || sampler.sampleBoolean(0.2)) {
      stopFaults();
      waitUntil(this::isSeeded, "the copy of all keys");
    }
    world.runFor(sampler.sampleMillis(500, 15_000));
    if (!hasFaults) {
      checkErasuresComplete();
    }
    boolean hasPrimary = sampler.sampleBoolean(0.5);
    Promotion.Report report = promoteStandby(hasPrimary);
    if (!hasPrimary) {
      world.runFor(sampler.sampleMillis(100, 10_000));
      report = promoteStandby(/* hasPrimary= */ true);
    }
    check(
        report.origin().getIsLossy() != hasPrimary && report.origin().getIsPrimaryFenced(),
        "wrong report: %s",
        report);
    // Neither a running replica nor a new one may save a write now.
    processes.startNewReplica();
    world.runFor(Duration.ofSeconds(5));
    workload.stop();
    accounts.stop();
    cluster.getLiveReplicas().forEach(replica -> replica.getProcess().crash());
    world.runFor(FaultInjector.MAX_DELAY);
    return checkStandby(report);
  }

  private boolean isSeeded() {
    StandbyProgress progress = standbyCheck.getAudit().findProgress();
    return progress != null && Progress.isSeeded(progress);
  }

  /** Stands for each replica's polls of the {@code cluster} object. */
  private void pollClusterRecord() {
    for (SimulatedReplica replica : cluster.getLiveReplicas()) {
      if (sampler.sampleBoolean(0.01)) {
        ClusterRecord record = world.getFeatureLevels().getClusterRecord();
        replica.setClusterRecord(record);
        // The others stand for replicas that learn too late, and that only the fence stops.
        if (record.hasSuccessor() && sampler.sampleBoolean(0.1)) {
          replica.getProcess().crash();
        }
      }
    }
    world.schedule(POLL_INTERVAL.toNanos(), this::pollClusterRecord);
  }

  private void stopFaults() {
    if (hasFaults) {
      hasFaults = false;
      faults.stop();
      zonal.stop();
      standby.stop();
      processes.startNewReplica();
    }
  }

  private void checkErasuresComplete() {
    Map<String, Long> versionsByKey = new HashMap<>();
    workload
        .getKeys()
        .forEach(key -> versionsByKey.put(key, cluster.getModel().getSavedErasureVersion(key)));
    waitUntil(
        () ->
            versionsByKey.entrySet().stream()
                .allMatch(
                    entry ->
                        cluster
                                .getAudit()
                                .getHead(entry.getKey())
                                .getSnapshot()
                                .getCompletedErasure()
                                .getVersion()
                            >= entry.getValue()),
        "the erasures");
  }

  private Promotion.Report promoteStandby(boolean hasPrimary) {
    isPromoting = true;
    cluster.getLiveReplicas().forEach(SimulatedReplica::allowFatalError);
    List<Promotion.Report> reports = new ArrayList<>();
    standby.startPromotion(hasPrimary, reports::add);
    world.runUntil(standby::isIdle, sampler.sampleMillis(100, 15_000));
    stopFaults();
    waitUntil(standby::isIdle, "the promotion");
    // The fence can interrupt an import, whose key then never joins the workload.
    List<String> repairedKeys =
        reports.stream()
            .flatMap(report -> report.repairedKeys().stream())
            .filter(key -> workload.getKeys().contains(key) || accounts.getKeys().contains(key))
            .toList();
    check(
        repairedKeys.isEmpty(),
        "rules 53 and 56: only the comparison has found writes of the undamaged keys %s",
        repairedKeys);
    return reports.get(reports.size() - 1);
  }

  private void waitUntil(BooleanSupplier condition, String subject) {
    boolean isMet = world.runUntil(condition, TIMEOUT);
    check(
        isMet,
        "liveness: %s has not ended at %s, after the failures %s",
        subject,
        standbyCheck.getAudit().findProgress(),
        new TreeSet<>(standby.getFailures()));
  }

  /** Returns whether the cut has a write that was saved after the import of {@code key}. */
  private boolean isImportedBeforeCut(String key, long cutTime) {
    return accounts.getVersionsAtImport(key).entrySet().stream()
        .anyMatch(
            other ->
                standbyCheck.getAudit().getArchivedTimes(other.getKey()).entrySet().stream()
                    .anyMatch(
                        write -> write.getKey() > other.getValue() && write.getValue() <= cutTime));
  }

  private Result checkStandby(Promotion.Report report) {
    boolean isLossless = !report.origin().getIsLossy();
    List<String> keys = new ArrayList<>(workload.getKeys());
    keys.addAll(accounts.getKeys());
    keys.removeAll(report.incompleteKeys());
    Set<String> entryNames = new HashSet<>();
    long lostWriteCount = 0;
    for (String key : keys) {
      long savedVersion = cluster.getAudit().getSavedVersion(key);
      // A lost primary can take along an import that follows the cut.
      boolean mayBeLost =
          accounts.isImported(key)
              && !standby.getStore().getObjects().containsKey(ObjectNames.getHeadName(key));
      check(
          !mayBeLost || !isImportedBeforeCut(key, report.cutTime()),
          "rule 54: key=%s: its import precedes the cut, but is neither copied nor reported",
          key);
      long minVersion = isLossless ? savedVersion : mayBeLost ? 0 : accounts.getChargedVersion(key);
      standbyCheck
          .checkKey(key, workload.getKeys().contains(key), minVersion)
          .forEach(entry -> entryNames.add(entry.name()));
      lostWriteCount +=
          standbyCheck.getAudit().getArchivedTimes(key).values().stream()
              .filter(time -> time > report.cutTime())
              .count();
    }
    String credit = StandbyWorkload.findMissingCause(entryNames);
    check(
        credit == null || !report.incompleteKeys().isEmpty(),
        "rule 54: the standby has %s without its debit",
        credit);
    standbyCheck.checkBucket(keys);
    return new Result(isLossless, lostWriteCount, report.incompleteKeys().size());
  }
}
