package io.orgledger.client.internal;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.loop.ResultCallbacks;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client without its adapters. Thread-safe if {@link Scheduler#execute} is. */
public final class ClientEngine {
  /** The error code of a call whose token every seed has refused. */
  public static final String UNAUTHENTICATED = "unauthenticated";

  private final CallTable calls;
  private final Router router;

  /** Starts to connect to {@code seeds}. */
  public ClientEngine(
      Scheduler loop,
      Connector connector,
      List<String> seeds,
      long maxPendingBytes,
      ResultCallbacks callbacks) {
    calls = new CallTable(loop, maxPendingBytes, callbacks);
    router = new Router(loop, connector, calls, seeds);
    loop.execute(router::runTick);
  }

  /** Gives each call exactly one result. The calls must share an executor. */
  public void submitCalls(List<Call> newCalls) {
    calls.submitCalls(newCalls, router);
  }

  /**
   * Refuses later calls, and returns a future that completes when every result has been passed to
   * its executor.
   */
  public CompletableFuture<Boolean> stopAdmission() {
    return calls.stopAdmission();
  }

  /** Fails every call, after the event loop has stopped on an error. Event loop only. */
  public void abortCalls() {
    calls.abortCalls();
  }
}
