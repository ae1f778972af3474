package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyProgress.Phase;
import io.orgledger.internal.proto.StandbyRegistration;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers a standby with its primary, and then keeps that registration current. The primary's
 * erasures and external deliveries wait for it, so it begins only once the history is copied.
 */
public final class Registrar {
  static final String DETACHED_REFUSAL =
      "this standby was detached, and may lack writes: replicate to an empty location";

  private static final Logger LOGGER = LoggerFactory.getLogger(Registrar.class);
  private static final long MAX_INITIAL_LAG_MICROS = SECONDS.toMicros(30);

  private final Replication replication;
  private final ClusterLink standby;
  private final PrimaryLogs logs;
  private final SettingsCopier settings;
  private boolean hasRemovedPredecessors;

  Registrar(Replication replication, ClusterLink standby) {
    this.replication = replication;
    this.standby = standby;
    logs = new PrimaryLogs(replication);
    settings = new SettingsCopier(replication);
  }

  /** Removes the registration of {@code standbyId} from {@code primary}. */
  public static void removeRegistration(ClusterRecord.Builder primary, long standbyId) {
    int index = Standbys.listIds(primary.build()).indexOf(standbyId);
    if (index >= 0) {
      primary.removeStandbys(index);
    }
  }

  /** Marks {@code standby} as detached, unless its promotion has begun. */
  public static ClusterRecord.Builder markDetached(ClusterRecord.Builder standby) {
    if (standby.getOrigin().getRole() == StandbyOrigin.Role.ROLE_FOLLOWING) {
      standby.getOriginBuilder().setIsDetached(true);
    }
    return standby;
  }

  /** Returns why {@code standby} can no longer follow or replace {@code primary}, or null. */
  static @Nullable String findRefusal(
      ClusterRecord primary, ClusterLink standby, boolean wasRegistered) {
    if (primary.hasSuccessor() && primary.getSuccessor().getClusterId() != standby.getClusterId()) {
      return "the standby "
          + Standbys.describeLink(primary.getSuccessor())
          + " has replaced the primary";
    }
    return wasRegistered && !Standbys.listIds(primary).contains(standby.getClusterId())
        ? DETACHED_REFUSAL
        : null;
  }

  /** Fails with a result of {@link #findRefusal}, after marking a detached standby as such. */
  static void failOnRefusal(Replication replication, String refusal) {
    if (refusal.equals(DETACHED_REFUSAL)) {
      // The detachment may not have reached the standby.
      replication.updateStandbyCluster(
          record -> markDetached(record.toBuilder()).build(), () -> replication.fail(refusal));
    } else {
      replication.fail(refusal);
    }
  }

  /** Takes the next step. {@code listing} must have begun after the progress had {@code phase}. */
  void runStep(Phase phase, ArchiveListing listing, Runnable onDone) {
    if (replication.getStandbyCluster().getOrigin().getIsDetached()) {
      replication.fail(DETACHED_REFUSAL);
    } else if (!hasRemovedPredecessors) {
      removePredecessors(() -> runStep(phase, listing, onDone));
    } else if (phase != Phase.PHASE_COPYING_HISTORY) {
      publishProgress(
          () -> {
            if (phase == Phase.PHASE_REGISTERED) {
              checkAcknowledgements(listing, onDone);
            } else {
              saveRetention(listing, onDone);
            }
          });
    } else if (listing.hasUnrecordedWrites()) {
      replication.fail(
          "a replica of the primary has a history retention of 0, and so records no changes");
    } else if (Progress.getCutTime(replication.getProgress())
        >= listing.getLatestTime() - MAX_INITIAL_LAG_MICROS) {
      registerStandby(onDone);
    } else {
      saveRetention(listing, onDone);
    }
  }

  /**
   * Removes the registrations of other clusters at this standby's location. Their objects are gone,
   * so the primary would wait for them forever.
   */
  private void removePredecessors(Runnable onRemoved) {
    Set<Long> removedIds = new TreeSet<>();
    StoreClient store = replication.createPrimaryClient();
    replication.updatePrimaryCluster(
        primary -> {
          ClusterRecord.Builder next = primary.toBuilder();
          for (StandbyRegistration registration : primary.getStandbysList()) {
            ClusterLink link = registration.getStandby();
            if (link.getClusterId() != standby.getClusterId()
                && link.getUrlsList().equals(standby.getUrlsList())
                && link.getEndpointsList().equals(standby.getEndpointsList())) {
              removedIds.add(link.getClusterId());
              removeRegistration(next, link.getClusterId());
            }
          }
          return next.build();
        },
        primary -> {
          hasRemovedPredecessors = true;
          ConcurrentTasks.runAll(
              replication.scheduler,
              removedIds,
              /* concurrency= */ 1,
              (id, onDone) -> {
                LOGGER.warn(
                    "detached the standby with cluster id {}, which {} no longer holds",
                    Long.toHexString(id),
                    Standbys.describeLink(standby));
                store.listAll(
                    StandbyNames.getImportPrefix(id), names -> store.deleteAll(names, onDone));
              },
              onRemoved);
        });
  }

  private void registerStandby(Runnable onRegistered) {
    replication.updatePrimaryCluster(
        primary ->
            Standbys.listIds(primary).contains(standby.getClusterId())
                ? primary
                : raiseTimes(
                    primary.toBuilder()
                        .addStandbys(StandbyRegistration.newBuilder().setStandby(standby))
                        .build()),
        primary -> advancePhase(Phase.PHASE_REGISTERED, onRegistered));
  }

  private void publishProgress(Runnable onPublished) {
    replication.updatePrimaryCluster(
        this::raiseTimes,
        primary -> {
          String refusal = findRefusal(primary, standby, /* wasRegistered= */ true);
          if (refusal == null) {
            settings.copySettings(primary, onPublished);
          } else {
            failOnRefusal(replication, refusal);
          }
        });
  }

  private ClusterRecord raiseTimes(ClusterRecord primary) {
    StandbyProgress progress = replication.getProgress();
    ClusterRecord.Builder next = primary.toBuilder();
    for (StandbyRegistration.Builder registration : next.getStandbysBuilderList()) {
      if (registration.getStandby().getClusterId() == standby.getClusterId()) {
        registration
            .setStandby(standby)
            .setCutTime(Math.max(registration.getCutTime(), Progress.getCutTime(progress)))
            .setErasedTime(
                Math.max(registration.getErasedTime(), Progress.getErasedTime(progress)));
      }
    }
    return next.build();
  }

  /** A copy must follow the last write that its records could lack (safety rule 53). */
  private void checkAcknowledgements(ArchiveListing listing, Runnable onDone) {
    logs.findOpenLogs(
        listing.listUnacknowledgedLogs(standby.getClusterId()),
        openLogIds -> {
          if (!openLogIds.isEmpty()) {
            onDone.run();
          } else {
            advancePhase(Phase.PHASE_FOLLOWING, onDone);
          }
        });
  }

  private void saveRetention(ArchiveListing listing, Runnable onSaved) {
    long retentionMillis = listing.getRetentionMillis();
    if (retentionMillis == 0 || retentionMillis == replication.getProgress().getRetentionMillis()) {
      onSaved.run();
    } else {
      replication.updateProgress(
          progress -> progress.toBuilder().setRetentionMillis(retentionMillis).build(), onSaved);
    }
  }

  private void advancePhase(Phase next, Runnable onAdvanced) {
    replication.updateProgress(progress -> Progress.advancePhase(progress, next), onAdvanced);
  }
}
