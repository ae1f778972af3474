package io.orgledger.internal.membership;

import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import org.jspecify.annotations.Nullable;

/**
 * Membership as the process that owns it sees it: it also joins, drains and leaves. Messages pass
 * between primary logs, and the logs of one process end together.
 */
public interface MembershipLifecycle extends Membership {
  /**
   * Takes the next generation of the name, seals the predecessor's log, stores the member object,
   * loads the view, calls {@link Host#openLog}, and then announces the new log.
   */
  void start(Host host);

  /**
   * Returns why the replica is worse off than its peers; null also in an outage that they share.
   */
  @Nullable String findFault();

  /**
   * Seals this replica's log, which cannot continue, and rejoins with a new one unless draining.
   */
  void abandonLog(String cause);

  /** Marks this replica as draining, at once in its own view. */
  void startDrain();

  /** Marks this draining replica as LEAVING, so that requests no longer come to it first. */
  void finishDrain();

  /** Seals this replica's log, announces that, stops all activity, and runs {@code onLeft}. */
  void leave(Runnable onLeft);

  /** The replica, as membership sees it. */
  interface Host {
    /** Returns the number of logs that {@link #openLog} opens. It never changes. */
    int getEngineCount();

    /**
     * Returns null unless the store has failed a put of the commit in flight of a secondary log.
     */
    @Nullable FailedCommit findFailedSecondaryCommit();

    /**
     * Creates the roots of the primary log {@code self} and its secondary logs. Calls {@link
     * #reportSealed} if one is sealed.
     */
    void openLog(Member self, Runnable onOpen);

    /**
     * The view has the states of the open log's peers, or they have not answered, and a standby has
     * connected to the members. Repeated in each later tick.
     */
    void onReadyForRequests();

    /**
     * Advances the root soon, even with no writes. {@code onSaved} runs when a root put that began
     * after this call is accepted, and never if the log is fenced first.
     */
    void commitRoot(Runnable onSaved);

    /** Stops committing and acts as if fenced, because membership is about to seal the log. */
    void closeLog();

    /** Returns for how long the root put in flight has had no outcome; 0 if none is in flight. */
    long getCommitStallNanos();

    boolean hasReceivedRequest();

    /** Asks a stream writer to close {@code attachment}, so that its holder commits roots again. */
    void closeAttachment(AttachmentId attachment);

    /** See {@code StreamService.fenceAttachment}. */
    void fenceAttachment(
        Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback);

    /** Sets the value that later roots publish. */
    void setReachability(Reachability reachability);

    /** Called as a separate event after the view changes. A sealed own log means fenced. */
    void onViewChanged(View view);

    void onMessage(long senderLogId, OwnershipMessage message);

    /** Messages sent to {@code logId} before now may be lost; later ones take another path. */
    void onMessagesLost(long logId);

    /** The replica must stop, for example because a newer process has taken its name. */
    void onFatalError(String reason);
  }
}
