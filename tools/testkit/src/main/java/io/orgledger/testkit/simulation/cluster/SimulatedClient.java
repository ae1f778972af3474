package io.orgledger.testkit.simulation.cluster;

import io.orgledger.client.internal.ClientEngine;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One process that runs the production Java client. */
public final class SimulatedClient {
  private static final long MAX_PENDING_BYTES = 128 << 20;
  private static final Executor DIRECT_EXECUTOR = Runnable::run;

  private final SimulatedWorld world;
  private final SimulatedProcess process;
  private final ClientEngine engine;

  public SimulatedClient(SimulatedWorld world, SimulatedProcess process, String seedAddress) {
    this(world, process, seedAddress, MAX_PENDING_BYTES);
  }

  SimulatedClient(
      SimulatedWorld world, SimulatedProcess process, String seedAddress, long maxPendingBytes) {
    this.world = world;
    this.process = process;
    engine =
        new ClientEngine(
            process,
            (target, listener) -> world.getClientPorts().connect(process, target, listener),
            List.of(seedAddress),
            maxPendingBytes,
            new ResultCallbacks());
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Submits {@code request}, which the client resends until {@code timeout}. */
  public void submitRequest(Request request, Duration timeout, Consumer<Response> callback) {
    engine.submitCalls(
        List.of(
            new io.orgledger.client.internal.Call(
                request,
                process.getNanos() + timeout.toNanos(),
                DIRECT_EXECUTOR,
                // The client would log a violation that is thrown inside its callback, and go on.
                (index, response) -> world.schedule(0, () -> callback.accept(response)),
                0)));
  }
}
