package io.orgledger.testkit.chaos;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.testkit.cluster.LocalEmulator;
import io.orgledger.testkit.cluster.LocalZone;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Injects faults into the zonal buckets. The quorum tolerates one bucket that has lost data, so all
 * losses of a run happen in the same zone.
 */
final class ZonalFaults implements FaultInjector {
  private static final int MAX_DELAY_MILLIS = 2_000;
  private static final double ERROR_PROBABILITY = 0.1;

  private final List<LocalZone> zones;
  private final LocalZone lossyZone;
  private final ReplicaFaults replicaFaults;

  ZonalFaults(List<LocalZone> zones, ReplicaFaults replicaFaults, Random random) {
    this.zones = zones;
    this.replicaFaults = replicaFaults;
    lossyZone = zones.get(random.nextInt(zones.size()));
  }

  @Override
  public String injectFault(FaultKind kind, Duration duration, Random random)
      throws IOException, InterruptedException {
    List<LocalZone> anyZone = List.of(zones.get(random.nextInt(zones.size())));
    LocalEmulator lossyBucket = lossyZone.bucket();
    return switch (kind) {
      case ZONAL_SLOW ->
          applyRules(
              anyZone,
              duration,
              FaultRule.ofDelay(Duration.ofMillis(1 + random.nextInt(MAX_DELAY_MILLIS))));
      case ZONAL_OUTAGE ->
          applyRules(
              anyZone,
              duration,
              FaultRule.of(random.nextBoolean() ? Action.TIMEOUT : Action.DISCONNECT));
      case ZONAL_ERRORS ->
          applyRules(
              zones,
              duration,
              FaultRule.of(Action.ERROR).withProbability(ERROR_PROBABILITY),
              FaultRule.of(Action.DROP_RESPONSE).withProbability(ERROR_PROBABILITY),
              FaultRule.of(Action.HOLD)
                  .withMethod(RequestType.PUT)
                  .withProbability(ERROR_PROBABILITY));
      case ZONAL_EMPTY -> restartBucket(lossyBucket.createEmptyData(), duration);
      case ZONAL_ROLLBACK -> {
        Path oldData = lossyBucket.copyData();
        Thread.sleep(duration.toMillis());
        yield restartBucket(oldData, Duration.ZERO);
      }
      case ZONE_LOSS -> loseZone(duration, random);
      default -> throw new IllegalArgumentException(kind + " is not a zonal fault");
    };
  }

  /** The bucket is unreachable until the zone's replicas are back. */
  private String loseZone(Duration duration, Random random)
      throws IOException, InterruptedException {
    String replicas;
    // Waits for a running replica fault, whose processes must not die under it.
    synchronized (replicaFaults) {
      lossyZone.bucket().kill();
      replicas = replicaFaults.killZone(lossyZone, duration);
    }
    boolean isEmptied = random.nextBoolean();
    if (isEmptied) {
      lossyZone.bucket().replaceData(lossyZone.bucket().createEmptyData());
    }
    lossyZone.bucket().start();
    return lossyZone.bucket().getName() + (isEmptied ? " emptied, " : ", ") + replicas;
  }

  private String restartBucket(Path data, Duration downtime)
      throws IOException, InterruptedException {
    LocalEmulator bucket = lossyZone.bucket();
    bucket.kill();
    bucket.replaceData(data);
    Thread.sleep(downtime.toMillis());
    bucket.start();
    return bucket.getName();
  }

  private static String applyRules(List<LocalZone> targets, Duration duration, FaultRule... rules)
      throws IOException, InterruptedException {
    List<AdminClient> emulators =
        targets.stream().map(zone -> zone.bucket().createAdminClient()).toList();
    List<String> names = targets.stream().map(zone -> zone.bucket().getName()).toList();
    return String.join(" ", names)
        + " "
        + InfrastructureFaults.applyRules(emulators, duration, rules);
  }
}
