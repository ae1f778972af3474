package io.orgledger.internal.membership;

import static io.orgledger.internal.store.ObjectNames.formatLogId;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Barrier;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.Superseded;
import io.orgledger.internal.stream.SlotScan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and seals roots, and enters what it finds into the member table. */
final class LogSealer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSealer.class);

  /** Writes to all keys of the log wait for the seal, so a slow put is worth repeating. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(60);

  /** Why a log is sealed; the label of the {@code seals_total} counter. */
  enum Reason {
    /** Nothing listens at the member's address. */
    REFUSED("refused"),
    /** The member answers no ping. */
    SUSPECTED("suspected"),
    /** The member has found that a peer would serve its keys better. */
    UNHEALTHY("unhealthy"),
    /** This replica is on the losing side of a peer partition. */
    PARTITION("partition"),

    /** A later generation has the log's replica name. */
    SUPERSEDED("superseded"),
    /** Another replica could not decode this replica's root, and took it out of placement. */
    UNREADABLE_ROOT("unreadable_root"),
    /** The log has format 1: its process was starting during the upgrade, and escaped it. */
    OLD_FORMAT("old_format"),
    /** Another log of the same replica is sealed. */
    ENGINE_FENCED("engine_fenced"),
    /** This replica shuts down. */
    LEFT("left");

    private final String label;

    Reason(String label) {
      this.label = label;
    }
  }

  /** What a read of a root found. */
  sealed interface RootStatus {}

  /** An open root; {@code etag} is null if it has not been created. */
  record Open(Root root, @Nullable String etag) implements RootStatus {}

  record Ended(boolean retired) implements RootStatus {}

  /** A corrupt root, or one of an unknown format version. It must not be overwritten. */
  record Unreadable() implements RootStatus {}

  private final StoreClient storeClient;
  private final MemberTable table;
  private final MembershipSettings settings;
  private final Metrics metrics;
  private final RootRegister register;
  private final Supplier<MembershipLifecycle.Host> host;
  private final Consumer<Member> onSealed;
  private final Metrics.Counter unreadableCount;
  private final Set<Long> requestedLogIds = new HashSet<>();

  LogSealer(
      StoreClient storeClient,
      MemberTable table,
      MembershipSettings settings,
      Metrics metrics,
      Supplier<MembershipLifecycle.Host> host,
      Consumer<Member> onSealed) {
    this.host = host;
    this.storeClient = storeClient;
    this.table = table;
    this.settings = settings;
    this.metrics = metrics;
    register = new RootRegister(storeClient);
    this.onSealed = onSealed;
    unreadableCount = metrics.getCounter("unreadable_roots_total");
    for (Reason reason : Reason.values()) {
      getSealCounter(reason);
    }
  }

  /**
   * Reads a root; the result is {@code previous} itself if the root has not changed. An open root
   * of format 1 is sealed first, which stops its replica.
   */
  void readRoot(long logId, @Nullable Open previous, Consumer<RootStatus> callback) {
    String name = ObjectNames.getRootName(logId);
    String etag = previous == null ? null : previous.etag();
    storeClient.get(
        etag == null ? GetRequest.of(name) : GetRequest.ifChanged(name, etag),
        result -> {
          Found found = result instanceof Found object ? object : null;
          boolean isUnchanged = found == null || found.etag().equals(etag);
          RootStatus status = previous != null && isUnchanged ? previous : decodeRoot(logId, found);
          if (status instanceof Open open
              && found != null
              && ObjectFormat.isFormat1(found.body())) {
            continueSeal(logId, open, Reason.OLD_FORMAT, () -> readRoot(logId, null, callback));
          } else {
            callback.accept(status);
          }
        });
  }

  /** Has the holder of an attached log commit roots again, whose advance shows that it runs. */
  void closeAttachment(Open open) {
    if (open.root().hasAttachment()) {
      host.get().closeAttachment(open.root().getAttachment());
    }
  }

  /** Seals the log if its root is still {@code expected}, and reports the status afterwards. */
  void sealIfUnchanged(long logId, Open expected, Reason reason, Consumer<RootStatus> callback) {
    RootFence fence = startFence(expected, storeClient, /* isUrgent= */ false);
    finishSeal(logId, fence, reason, callback);
  }

  /**
   * Starts the fence of a suspect's root. It ends without a result once {@code isNeeded} is false,
   * or another replica's seal is known.
   */
  RootFence startFence(long logId, Open expected, BooleanSupplier isNeeded, boolean isUrgent) {
    RootFence fence =
        startFence(
            expected,
            storeClient.createScopedClient(() -> isNeeded.getAsBoolean() && table.isLive(logId)),
            isUrgent);
    for (long secondaryId : LogIds.listSecondaryIds(logId)) {
      StoreClient client =
          storeClient.createScopedClient(
              () ->
                  (fence.allowsSecondarySeals() || isNeeded.getAsBoolean())
                      && table.isLive(table.resolveLogId(secondaryId)));
      readRoot(
          secondaryId,
          null,
          status -> prepareSecondarySeal(secondaryId, status, client, isUrgent, fence));
    }
    return fence;
  }

  /**
   * Fences a secondary log beside its primary one. That of a silent replica is sealed only after
   * the primary, whose put is the last test of whether the replica runs.
   */
  private void prepareSecondarySeal(
      long logId, RootStatus status, StoreClient client, boolean isUrgent, RootFence primaryFence) {
    if (status instanceof Open open) {
      RootFence fence = startFence(open, client, isUrgent);
      primaryFence.addSecondarySeal(
          () ->
              finishSeal(
                  logId,
                  fence,
                  Reason.ENGINE_FENCED,
                  next -> continueSeal(logId, next, Reason.ENGINE_FENCED, () -> {})));
    }
  }

  private RootFence startFence(Open expected, StoreClient client, boolean isUrgent) {
    RootFence fence = new RootFence(new StoredRoot(expected.root(), expected.etag()));
    if (!expected.root().hasAttachment()) {
      fence.createCallback().onBatches().accept(List.of());
    } else {
      host.get().fenceAttachment(expected.root(), client, isUrgent, fence.createCallback());
    }
    return fence;
  }

  /** Like {@link #sealIfUnchanged}, for the root of a {@code fence} that has started. */
  void finishSeal(long logId, RootFence fence, Reason reason, Consumer<RootStatus> callback) {
    if (reason == Reason.REFUSED) {
      fence.allowSecondarySeals();
    }
    fence.awaitResult(
        new SlotScan.Callback(
            batches ->
                putMemberIfUnopened(
                    logId, fence.root, () -> putSeal(logId, fence, batches, reason, callback)),
            damage -> callback.accept(reportUnreadable(logId, damage))));
  }

  /**
   * A process can die before it stores the member objects of its secondary logs. Without one, no
   * listing would lead a recoverer to the sealed root.
   */
  private void putMemberIfUnopened(long logId, StoredRoot root, Runnable onDone) {
    Member known = table.findMember(table.resolveLogId(logId));
    if (LogIds.isPrimary(logId) || root.etag() != null || known == null || known.name().isEmpty()) {
      onDone.run();
    } else {
      new MemberObjectWriter(storeClient, settings).putMember(known.withLogId(logId), onDone);
    }
  }

  private void putSeal(
      long logId,
      RootFence fence,
      List<StreamBatch> fencedBatches,
      Reason reason,
      Consumer<RootStatus> callback) {
    StoreClient.PendingSwap swap =
        register.sealRoot(
            fence.root,
            fencedBatches,
            settings.name(),
            HEDGE_DELAY_NANOS,
            result -> {
              if (result instanceof Superseded superseded) {
                callback.accept(decodeRoot(logId, superseded.current()));
                return;
              }
              getSealCounter(reason).add(LogIds.isPrimary(logId) ? 1 : 0);
              fence.allowSecondarySeals();
              table.advanceState(logId, Member.State.SEALED);

              Member member = requireNonNull(table.findMember(logId));
              LOGGER.info(
                  "replica {} sealed log {} of replica {}: reason={}",
                  settings.name(),
                  formatLogId(logId),
                  member.name(),
                  reason.label);
              onSealed.accept(member);
              callback.accept(new Ended(/* retired= */ false));
            });
    if (reason == Reason.REFUSED || reason == Reason.SUSPECTED || reason == Reason.ENGINE_FENCED) {
      // The faster of two puts has half the p99 of one.
      swap.sendAttempt();
    }
  }

  /**
   * Seals the log and its secondary logs even if they advance. {@code onDone} also runs if a root
   * is unreadable.
   */
  void seal(long logId, Reason reason, Runnable onDone) {
    var barrier = new Barrier(onDone);
    sealOneLog(logId, reason, barrier.addTask());
    LogIds.listSecondaryIds(logId).forEach(id -> sealOneLog(id, reason, barrier.addTask()));
    barrier.finishAdding();
  }

  private void sealOneLog(long logId, Reason reason, Runnable onDone) {
    readRoot(logId, null, status -> continueSeal(logId, status, reason, onDone));
  }

  /** Seals the log of a peer that has asked for that. Cheap to repeat. */
  void sealOnRequest(long logId) {
    if (table.isLive(logId) && requestedLogIds.add(logId)) {
      seal(logId, Reason.UNHEALTHY, () -> requestedLogIds.remove(logId));
    }
  }

  private void continueSeal(long logId, RootStatus status, Reason reason, Runnable onDone) {
    if (status instanceof Open open) {
      sealIfUnchanged(logId, open, reason, next -> continueSeal(logId, next, reason, onDone));
    } else {
      onDone.run();
    }
  }

  private RootStatus decodeRoot(long logId, @Nullable Found object) {
    if (object == null) {
      return new Open(StoredRoot.ofAbsent(logId).root(), null);
    }
    Root root;
    try {
      root = ObjectFormat.decodeRoot(logId, object.body());
    } catch (CorruptObjectException e) {
      return reportUnreadable(logId, String.valueOf(e.getMessage()));
    }
    if (root.getState() == LogState.LOG_STATE_OPEN) {
      return new Open(root, object.etag());
    }
    // Safety rule 62: a retired root does not show that its recoverer has deleted the runs.
    table.advanceState(logId, Member.State.SEALED);
    return new Ended(root.getState() == LogState.LOG_STATE_RETIRED);
  }

  private Unreadable reportUnreadable(long logId, String damage) {
    unreadableCount.increment();
    LOGGER.error("cannot seal log {}; its keys are unavailable: {}", formatLogId(logId), damage);
    // Keys in other logs must not be placed on a member that can never be sealed.
    table.advanceState(logId, Member.State.LEAVING);
    table.addSecondaryLogs(logId, MemberTable.Source.LOCAL);
    return new Unreadable();
  }

  private Metrics.Counter getSealCounter(Reason reason) {
    return metrics.getCounter("seals_total{reason=\"" + reason.label + "\"}");
  }
}
