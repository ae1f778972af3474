package io.orgledger.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent.Kind;
import io.orgledger.testkit.cluster.CpuAffinity;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalEmulator;
import io.orgledger.testkit.cluster.LocalZone;
import io.orgledger.testkit.cluster.Partition;
import io.orgledger.testkit.cluster.ProxyNetwork;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Carries out a {@link FaultPlan} on the calling thread. */
final class FaultDriver {
  private static final Duration SLOW_ZONAL_DELAY = Duration.ofMillis(200);
  private static final int BUSY_PROCESS_COUNT = 6;

  private final FaultPlan plan;
  private final Deployment deployment;
  private final ResourceMonitor monitor;
  private final Consumer<String> progress;
  private final Timeline timeline = Timeline.createEmpty();
  private List<ServerProcess> targetedReplicas = List.of();

  FaultDriver(
      FaultPlan plan, Deployment deployment, ResourceMonitor monitor, Consumer<String> progress) {
    this.plan = plan;
    this.deployment = deployment;
    this.monitor = monitor;
    this.progress = progress;
  }

  Timeline runPlan(MeasuredPeriod period) throws IOException, InterruptedException {
    long startNanos = period.getStartNanos() + plan.delay().toNanos();
    if (plan.target() != FaultTarget.ANY) {
      EpochClock.sleepUntil(startNanos - 2 * FaultTarget.SAMPLE_DURATION.toNanos());
      targetedReplicas = plan.target().sortReplicas(getCluster().getReplicas());
    }
    if (plan.scenario() != Scenario.STEADY) {
      EpochClock.sleepUntil(startNanos);
    }
    switch (plan.scenario()) {
      case STEADY -> {}
      case ROLLING_RESTART, ROLLING_REPLACE -> deployUntil(period.getEndNanos());
      case KILL, KILL_THIRD -> killReplicas(plan.faultyCount());
      case KILL_IN_MOVES -> createFleetChanges().killInMoves();
      case COLD_START -> createFleetChanges().startCold();
      case REPLACE_QUARTER -> {
        createFleetChanges().replaceQuarter();
        timeline.faults().add(new Fault("replace-quarter", startNanos, EpochClock.getNanos()));
      }
      case PAUSE -> pauseReplica();
      case POWER_LOSS -> simulatePowerLoss("power-loss", listVictims().subList(0, 1));
      case ZONAL_OUTAGE -> impairZonalBucket(FaultRule.of(Action.TIMEOUT));
      case ZONAL_SLOW -> impairZonalBucket(FaultRule.ofDelay(SLOW_ZONAL_DELAY));
      case ZONE_LOSS -> {
        LocalZone zone = selectZone();
        zone.bucket().createAdminClient().addFault(FaultRule.of(Action.TIMEOUT));
        simulatePowerLoss("zone-loss", zone.listReplicas(getCluster()));
      }
      case PARTITION -> partitionNetwork(Partition.FULL);
      case PARTITION_PEERS, PARTITION_SPLIT -> partitionNetwork(Partition.PEERS);
      case PARTITION_STORE -> partitionNetwork(Partition.STORE);
      case KILL_AND_PAUSE -> {
        killReplicas(plan.faultyCount());
        Thread.sleep(plan.duration().toMillis());
        pauseReplica();
      }
      case KILL_STORE -> killStore();
      case STARVE -> starveReplica();
      case BURST, OVERLOAD -> {
        long endNanos = startNanos + plan.duration().toNanos();
        timeline.faults().add(new Fault(plan.scenario().toString(), startNanos, endNanos));
      }
    }
    return timeline;
  }

  /** Returns the running replicas, in the order in which faults affect them. */
  private List<ServerProcess> listVictims() {
    return getCluster().getReplicas().stream()
        .sorted(Comparator.comparingInt(targetedReplicas::indexOf))
        .toList();
  }

  private void killReplicas(int count) {
    killReplicas(listVictims().subList(0, count));
  }

  private void killReplicas(List<ServerProcess> victims) {
    victims.forEach(victim -> monitor.scrapeReplica(victim.getUrl()));
    long killNanos = EpochClock.getNanos();
    victims.forEach(ServerProcess::sendKill);
    timeline.faults().add(new Fault("kill", killNanos, killNanos));
    recordSignal(killNanos, Kind.KILL, victims);
    for (ServerProcess victim : victims) {
      progress.accept("Sent SIGKILL to " + victim.getName());
      victim.kill();
      deployment.removeReplicaUrl(victim.getUrl());
    }
  }

  private void recordSignal(long nanos, Kind signal, List<ServerProcess> victims) {
    victims.forEach(
        victim -> timeline.events().add(new ReplicaEvent(nanos, signal, victim.getName())));
  }

  private void pauseReplica() throws IOException, InterruptedException {
    ServerProcess victim = listVictims().get(0);
    long pauseNanos = EpochClock.getNanos();
    victim.pause();
    progress.accept("Sent SIGSTOP to " + victim.getName());
    Thread.sleep(plan.duration().toMillis());
    victim.resume();
    progress.accept("Sent SIGCONT to " + victim.getName());
    timeline.faults().add(new Fault("pause", pauseNanos, EpochClock.getNanos()));
    recordSignal(pauseNanos, Kind.STOP, List.of(victim));
    recordSignal(EpochClock.getNanos(), Kind.CONT, List.of(victim));
  }

  private void starveReplica() throws IOException, InterruptedException {
    ServerProcess victim = listVictims().get(0);
    long startNanos = EpochClock.getNanos();
    progress.accept("Occupying the cores of " + victim.getName());
    CpuAffinity.occupyCpus(victim.getPid(), BUSY_PROCESS_COUNT, plan.duration());
    progress.accept("Released the cores of " + victim.getName());
    timeline.faults().add(new Fault(plan.scenario().toString(), startNanos, EpochClock.getNanos()));
  }

  /** SIGKILL at once would reset the connections, which a machine without power does not. */
  private void simulatePowerLoss(String faultName, List<ServerProcess> victims)
      throws IOException, InterruptedException {
    victims.forEach(victim -> monitor.scrapeReplica(victim.getUrl()));
    long lossNanos = EpochClock.getNanos();
    for (ServerProcess victim : victims) {
      victim.pause();
      progress.accept("Sent SIGSTOP to " + victim.getName());
    }
    timeline.faults().add(new Fault(faultName, lossNanos, lossNanos));
    recordSignal(lossNanos, Kind.STOP, victims);
    Thread.sleep(plan.duration().toMillis());
    for (ServerProcess victim : victims) {
      victim.kill();
      deployment.removeReplicaUrl(victim.getUrl());
      progress.accept("Sent SIGKILL to " + victim.getName());
    }
  }

  /** Returns the zone of the first victim, whose bucket is the nearest one for that replica. */
  private LocalZone selectZone() {
    ServerProcess victim = listVictims().get(0);
    return requireNonNull(deployment.getLocalStore()).getZones().stream()
        .filter(zone -> zone.containsReplica(victim))
        .findFirst()
        .orElseThrow();
  }

  private void impairZonalBucket(FaultRule rule) throws IOException, InterruptedException {
    LocalEmulator bucket = selectZone().bucket();
    long startNanos = EpochClock.getNanos();
    bucket.createAdminClient().addFault(rule);
    progress.accept("Added " + rule.action() + " to " + bucket.getName());
    Thread.sleep(plan.duration().toMillis());
    bucket.createAdminClient().clearFaults();
    progress.accept("Removed the fault of " + bucket.getName());
    timeline.faults().add(new Fault(plan.scenario().toString(), startNanos, EpochClock.getNanos()));
  }

  private void partitionNetwork(Partition partition) throws InterruptedException {
    ProxyNetwork network = (ProxyNetwork) TlsRouting.removeTls(getCluster().getRouting());
    Set<String> side = new TreeSet<>();
    listVictims().subList(0, plan.faultyCount()).forEach(r -> side.add(r.getName()));
    network.cutLinks(partition.selectLinks(side, /* bridge= */ ""));
    long cutNanos = EpochClock.getNanos();
    progress.accept("Cut off " + String.join(" ", side));
    Thread.sleep(plan.duration().toMillis());
    network.restoreLinks();
    progress.accept("Restored the links");
    timeline.faults().add(new Fault("partition", cutNanos, EpochClock.getNanos()));
  }

  private void killStore() throws IOException, InterruptedException {
    long killNanos = EpochClock.getNanos();
    progress.accept("Sending SIGKILL to the emulator");
    requireNonNull(deployment.getLocalStore()).restartShards(plan.duration());
    progress.accept("Restarted the emulator");
    timeline.faults().add(new Fault("kill-store", killNanos, EpochClock.getNanos()));
  }

  private void deployUntil(long endNanos) throws IOException, InterruptedException {
    long startNanos = EpochClock.getNanos();
    var deploy = new RollingDeploy(deployment, getCluster(), monitor, progress);
    timeline.events().addAll(deploy.replaceUntil(plan.scenario(), plan.duration(), endNanos));
    timeline.faults().add(new Fault("deploy", startNanos, EpochClock.getNanos()));
  }

  private FleetChanges createFleetChanges() {
    var deploy = new RollingDeploy(deployment, getCluster(), monitor, progress);
    return new FleetChanges(getCluster(), deploy, this::killReplicas);
  }

  private LocalCluster getCluster() {
    return requireNonNull(deployment.getLocalCluster());
  }
}
