package io.orgledger.internal.engine;

import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.List;
import java.util.function.Consumer;

/** The protocol of one replica. All calls and callbacks are on the protocol thread. */
public interface ReplicaProtocol {
  void start(Listener listener);

  /**
   * Routes {@code request} to the key's holder. {@code callback} runs exactly once, possibly inside
   * this call, and at the latest shortly after {@code timeoutNanos}.
   */
  void submit(Request request, long timeoutNanos, Consumer<Response> callback);

  /** May read ahead for the takeover of a key whose holder seems to have failed. */
  void receivePrefetchHint(PrefetchHint hint);

  /** Stops being ready and hands off all keys for up to {@code timeoutNanos}, but keeps routing. */
  void handOffKeys(long timeoutNanos, Runnable onDone);

  /**
   * Hands off all keys, ends the outbox attempts, answers all requests and seals the log, all
   * within {@code timeoutNanos}.
   */
  void drain(long timeoutNanos, Runnable onDrained);

  /** Returns whether the replica has an open log and is not draining. */
  boolean isReady();

  View getView();

  /** Returns the joining logs for which this replica holds no more keys. */
  default List<Long> getCompletedJoinerLogIds() {
    return List.of();
  }

  /** Receives life cycle and ownership events. */
  interface Listener {
    /** Called once, when the replica first serves. */
    void onReady();

    /** The replica has stopped permanently, and has answered its pending requests. */
    void onFatalError(String reason);

    void onKeyAcquired(String key, long round);

    /** The round was released or fenced. */
    void onKeyLost(String key, long round);
  }
}
