package io.orgledger.internal.routing;

import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.log.EarlyConfirmation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One unanswered request at this replica, from a local caller or from a peer. */
public final class Call {
  /** Where the call waits. It has one location, although earlier attempts may still be answered. */
  enum Location {
    /** In the router, until its group of new calls is routed. */
    ARRIVED,
    /** In the {@link LocalKeys}: for a takeover, a page or a commit. */
    LOCAL,
    /** In the {@link BulkLanes} or {@link ForwardWindows}, until its forward may be sent. */
    QUEUED,
    FORWARDED,
    /** In the router, until its next attempt. */
    DELAYED,
    /** Answered by its timeout, but still in a queue of the owner, so it keeps its capacity. */
    EXPIRED,
    ANSWERED
  }

  /** Why an attempt goes to its target. */
  enum Hop {
    /** The view places the key there, or did. */
    ROUTE,
    /** The key's head names the target. */
    HOLDER,
    /** The target combines the forwards of a hot key. */
    RELAY
  }

  /** What the call waits for while {@link ColdCalls} counts it. */
  enum ColdWait {
    NONE,
    LOAD,
    FAILING_OBJECT
  }

  public final Request request;
  public final long keyHash;
  public final long arrivalNanos;
  public final long deadlineNanos;

  /** The local caller, or null if the answer goes to {@link #senderLogId}. */
  final @Nullable Consumer<Response> callback;

  final long senderLogId;

  // The fields of the message that brought the call, which is not retained; 0 for a local call.
  final long senderForwardId;
  final int hopCount;
  final boolean toHolder;

  /** The sender's attempt that the answer is for. A resend can replace it. */
  int senderAttempt;

  Location location = Location.ARRIVED;

  /** Attempts that may have applied the write, or still may (safety rule 5). */
  int unresolvedCount;

  long forwardId;
  int attempt;
  long targetLogId;
  long sentNanos;

  /** When the latest attempt was routed, which precedes {@link #sentNanos} if it was queued. */
  long routedNanos;

  Hop hop = Hop.ROUTE;

  /** Its key's successor has been told to prefetch the key. */
  boolean hinted;

  /** A held key has accepted the call before. */
  boolean wasHeld;

  // The memory that the call holds in PendingCalls.
  int smallItemBytes;
  int largeItemBytes;
  int writeResultBytes;

  /** Its key had many pending calls when it arrived. */
  boolean heavy;

  /** Like {@link #heavy}, but whatever share of all pending calls its key had. */
  boolean hasKeyBacklog;

  /** The queue of the {@link AdmissionController} that counts the call. */
  @Nullable QueueLimit queue;

  long queueSequence;
  ColdWait coldWait = ColdWait.NONE;

  /** The sequence number of the latest attempt in its {@link ForwardWindows} window, or 0. */
  long windowSequence;

  // What the holder has done for the call so far, which a reroute keeps.
  public int absentPageCount;
  public @Nullable PagePins pins;
  public @Nullable EarlyConfirmation confirmation;

  /** Null unless the {@link WriteTimer} of the entry replica has selected the call. */
  public @Nullable WriteTiming timing;

  /** The span of a local caller's traced write. */
  Tracer.@Nullable ActiveSpan span;

  @Nullable Call previous;
  @Nullable Call next;

  Call(
      Request request,
      long arrivalNanos,
      long timeoutNanos,
      @Nullable Consumer<Response> callback,
      long senderLogId,
      Forward origin) {
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    deadlineNanos = arrivalNanos + timeoutNanos;
    this.callback = callback;
    this.senderLogId = senderLogId;
    senderForwardId = origin.getForwardId();
    senderAttempt = origin.getAttempt();
    hopCount = origin.getHopCount();
    toHolder = origin.getToHolder();
    timing = origin.getTimed() ? new WriteTiming(arrivalNanos, 1) : null;
    keyHash = Text.computeHash(request.getKey());
  }

  public String getKey() {
    return request.getKey();
  }

  public boolean isWrite() {
    return request.getKind() == Request.Kind.KIND_WRITE;
  }

  public boolean isNoTakeoverRead() {
    return request.getNoTakeover() && request.getKind() == Request.Kind.KIND_QUERY;
  }

  /**
   * A peer's call that waits for a cold key expires a tenth of its timeout early, so that the peer
   * learns before its own deadline that the write was not applied.
   */
  long getExpiryNanos() {
    return coldWait == ColdWait.LOAD && callback == null
        ? deadlineNanos - (deadlineNanos - arrivalNanos) / 10
        : deadlineNanos;
  }

  /** Returns whether this replica has forwarded the call before. */
  public boolean wasForwarded() {
    return attempt > 0;
  }

  /** Returns whether the latest attempt is sent to {@link #targetLogId}, or waits to be. */
  boolean hasTarget() {
    return location == Location.FORWARDED || location == Location.QUEUED;
  }

  /** Returns whether this replica or its sender has forwarded the call before. */
  boolean isResend() {
    return wasForwarded() || senderAttempt > 1;
  }

  /** Notes that the write is in this replica's state, and so may be saved (safety rule 5). */
  public void markPossiblyApplied() {
    unresolvedCount++;
  }

  /** Starts {@code stage} now. Only a timed call reads the clock. */
  public void enterStage(WriteStage stage, Scheduler clock) {
    if (timing != null) {
      timing.enterStage(stage, clock.getNanos());
    }
  }

  /** Unpins the pages, unless the memory budget counts them. */
  public void dropUnreservedPins() {
    if (pins != null && !pins.isReserved()) {
      pins = null;
    }
  }

  public boolean isAnswered() {
    return location == Location.ANSWERED || location == Location.EXPIRED;
  }
}
