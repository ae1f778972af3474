package io.orgledger.testkit.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.membership.GossipMembership;
import io.orgledger.internal.membership.MembershipLifecycle;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.Swapped;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.testkit.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A replica without keys: it commits empty roots, and retires the sealed logs that hash to it. */
final class FakeReplica implements MembershipLifecycle.Host {
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(80);
  private static final long COMMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  final String name;
  final SimulatedProcess process;
  final MembershipLifecycle membership;
  final Metrics metrics = new Metrics();
  final List<OwnershipMessage> receivedMessages = new ArrayList<>();
  final Set<Long> senderLogIds = new HashSet<>();
  final List<Long> lostLogIds = new ArrayList<>();
  String fatalError;
  boolean loaded;

  long recoveryNanos = SECONDS.toNanos(2);

  private final StoreClient storeClient;
  private final Set<Long> recoveredLogIds = new HashSet<>();
  private Log log;

  FakeReplica(
      SimulatedProcess process, Network network, MembershipSettings settings, boolean loaded) {
    this.process = process;
    this.loaded = loaded;
    name = settings.name();
    var store = new StoreHealth(process.getStore(), process);
    storeClient = new StoreClient(store, process, () -> true);
    membership =
        new GossipMembership(
            process,
            network,
            store,
            new TimeSource(process, store::getClockMillis),
            metrics,
            settings);
    membership.start(this);
  }

  long getLogId() {
    return log == null ? 0 : log.root.getLogId();
  }

  String getAddress() {
    return process.getAddress();
  }

  boolean isServing() {
    return process.isAlive()
        && fatalError == null
        && log != null
        && log.etag != null
        && !log.fenced;
  }

  /** Returns the state of {@code logId} in this replica's view, or null. */
  Member.State findState(long logId) {
    Member member = membership.getView().findMember(logId);
    return member == null ? null : member.state();
  }

  @Override
  public int getEngineCount() {
    return 1;
  }

  @Override
  public FailedCommit findFailedSecondaryCommit() {
    return null;
  }

  @Override
  public void openLog(Member self, Runnable onOpen) {
    log = new Log(self.logId());
    commitRoot(onOpen);
  }

  @Override
  public void commitRoot(Runnable onSaved) {
    log.waitingCallbacks.add(onSaved);
    log.commitIfNeeded();
  }

  @Override
  public void onReadyForRequests() {}

  @Override
  public void closeLog() {
    if (!log.fenced) {
      log.fenced = true;
      metrics.getCounter("fences_total").increment();
    }
  }

  @Override
  public long getCommitStallNanos() {
    return log != null && log.putInFlight && !log.fenced
        ? process.getNanos() - log.putStartNanos
        : 0;
  }

  @Override
  public void closeAttachment(AttachmentId attachment) {
    throw new AssertionError("no root names the attachment " + attachment);
  }

  @Override
  public void fenceAttachment(
      Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
    throw new AssertionError("no root names the attachment " + root.getAttachment());
  }

  @Override
  public boolean hasReceivedRequest() {
    return loaded;
  }

  @Override
  public void setReachability(Reachability reachability) {
    log.root.setReachability(reachability);
  }

  @Override
  public void onViewChanged(View view) {
    Member self = view.findMember(getLogId());
    if (self != null && !self.isLive()) {
      closeLog();
    }
    for (Member member : view.getMembers()) {
      if (member.state() == Member.State.SEALED
          && view.getPlacement().getRank(member.logId(), name) == 0
          && !log.fenced
          && recoveredLogIds.add(member.logId())) {
        process.schedule(recoveryNanos, () -> retireLog(member.logId()));
      }
    }
  }

  private void retireLog(long logId) {
    Root tombstone = Root.newBuilder().setLogId(logId).setState(LogState.LOG_STATE_RETIRED).build();
    storeClient.put(
        ObjectNames.getRootName(logId),
        ObjectFormat.ROOT.encode(tombstone),
        () -> membership.reportRetired(logId));
  }

  @Override
  public void onMessage(long senderLogId, OwnershipMessage message) {
    assertThat(findState(senderLogId)).as("state of the sender").isNotNull();
    senderLogIds.add(senderLogId);
    receivedMessages.add(message);
  }

  @Override
  public void onMessagesLost(long logId) {
    lostLogIds.add(logId);
  }

  @Override
  public void onFatalError(String reason) {
    fatalError = reason;
  }

  private final class Log {
    final Root.Builder root = Root.newBuilder();
    List<Runnable> waitingCallbacks = new ArrayList<>();
    String etag;
    long putStartNanos;
    boolean putInFlight;
    boolean fenced;

    Log(long logId) {
      root.setLogId(logId);
    }

    void commitIfNeeded() {
      if (putInFlight || fenced || (waitingCallbacks.isEmpty() && !loaded)) {
        return;
      }
      List<Runnable> callbacks = waitingCallbacks;
      waitingCallbacks = new ArrayList<>();
      putInFlight = true;
      putStartNanos = process.getNanos();
      storeClient.compareAndSwap(
          ObjectNames.getRootName(root.getLogId()),
          ObjectFormat.ROOT.encode(root.setSequence(root.getSequence() + 1).build()),
          etag,
          HEDGE_DELAY_NANOS,
          result -> {
            putInFlight = false;
            if (result instanceof Swapped swapped) {
              etag = swapped.etag();
              callbacks.forEach(Runnable::run);
              process.schedule(
                  putStartNanos + COMMIT_INTERVAL_NANOS - process.getNanos(), this::commitIfNeeded);
            } else if (!fenced) {
              closeLog();
              membership.reportSealed(root.getLogId());
            }
          });
    }
  }
}
