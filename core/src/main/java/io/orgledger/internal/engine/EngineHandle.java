package io.orgledger.internal.engine;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An engine as its node calls it, on the primary engine's thread. */
interface EngineHandle {
  /** Runs {@code task} on the engine's thread, after the earlier tasks and requests. */
  void runTask(Consumer<LogEngine> task);

  /**
   * Like {@link #runTask}, for a step that ends by running its second argument. {@code onDone} then
   * runs on the caller's thread.
   */
  void runStep(BiConsumer<LogEngine, Runnable> step, Runnable onDone);

  /** See {@link LogEngine#openLog}. */
  void openLog(Member self, Runnable onOpen);

  /** See {@link ReplicaProtocol#submit}. */
  void submit(Request request, long timeoutNanos, Consumer<Response> callback);

  void deliverMessage(long senderLogId, OwnershipMessage message);

  /** The primary engine, which shares the node's thread. */
  record Primary(LogEngine engine) implements EngineHandle {
    @Override
    public void runTask(Consumer<LogEngine> task) {
      task.accept(engine);
    }

    @Override
    public void runStep(BiConsumer<LogEngine, Runnable> step, Runnable onDone) {
      step.accept(engine, onDone);
    }

    @Override
    public void openLog(Member self, Runnable onOpen) {
      engine.openLog(self, onOpen);
    }

    @Override
    public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
      engine.submit(request, timeoutNanos, callback);
    }

    @Override
    public void deliverMessage(long senderLogId, OwnershipMessage message) {
      engine.onMessage(senderLogId, message);
    }
  }
}
