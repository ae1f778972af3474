package io.orgledger.internal.execution;

import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.TimeInterval;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs application code synchronously on the protocol thread. It knows nothing of saving. */
public interface OperationRunner {
  /** The next due time of a paused key, by which a holder recognizes one without reading a page. */
  long PAUSED_DUE_MILLIS = Long.MAX_VALUE;

  /** Runs a write or query. Only an outcome with status SAVED has changed {@code state}. */
  Outcome runRequest(String key, long round, KeyState state, Request request, PagePins pins);

  /**
   * Fires the earliest timer, which is due, as one write with status SAVED. UNAVAILABLE means that
   * no timer can fire now, and REJECTED that the stored timers are damaged.
   *
   * @param submitter saves the outcome of an outbox attempt that this write starts
   */
  Outcome fireTimer(String key, long round, KeyState state, PagePins pins, Submitter submitter);

  /** Returns the time by which timers are due. It may jump in either direction. */
  TimeInterval readTime();

  Deliveries getDeliveries();

  QuarantineTable getQuarantine();

  default ClusterStatus getCluster() {
    return ExecutionSettings.DEFAULT.cluster();
  }

  /** The outbox attempts of this replica, which outlast the handoff of their keys. */
  interface Deliveries {
    /**
     * Grants a free permit to the key that has had {@link AwaitsPermit} for longest, and returns
     * that key, which should fire now. Forgets the keys that {@code isWaiting} rejects.
     */
    @Nullable String grantPermit(Predicate<String> isWaiting);

    /** Starts no further attempt. */
    void stopAttempts();

    /** Returns whether every attempt has ended, and the write of its outcome is answered. */
    boolean isIdle();

    /** Returns the key of each attempt that is counted, but whose handler is not called yet. */
    List<String> listKeysAwaitingHandler();

    /** Ends the attempts in flight, with writes that make their entries due at once. */
    void abandonAttempts();
  }

  /** The result of one run. */
  sealed interface Outcome {}

  /** Nothing has changed; run again after {@link KeyState#loadPages}. */
  record PageMiss() implements Outcome {}

  /**
   * Nothing has changed, and all due work waits for {@link Deliveries#grantPermit}.
   *
   * @param otherDueMillis when the key's other work is due, or 0 if it has none
   */
  record AwaitsPermit(long otherDueMillis) implements Outcome {}

  /**
   * Nothing has changed, and all due work is quarantined or waits for the delivery barrier; run
   * again at {@code retryMillis}.
   */
  record AwaitsRelease(long retryMillis) implements Outcome {}

  /**
   * A response, with round and version set, that must not leave the replica before the writes it
   * depends on are saved. {@code afterSave} starts external effects at that point.
   *
   * @param needsRegionalSave whether another key or an external receiver will depend on the write,
   *     so that only the regional bucket counts as having saved it (safety rule 64)
   */
  record Completed(Response response, @Nullable Runnable afterSave, boolean needsRegionalSave)
      implements Outcome {
    public Completed(Response response, @Nullable Runnable afterSave) {
      this(response, afterSave, /* needsRegionalSave= */ false);
    }
  }
}
