package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a client. It gets no response if its replica dies first. */
public final class Call {
  private final SimulatedWorld world;
  private final Consumer<Response> checker;
  private final String description;
  private final long startNanos;
  private @Nullable Response response;
  private long endNanos;

  Call(SimulatedWorld world, String description, Consumer<Response> checker) {
    this.world = world;
    this.description = description;
    this.checker = checker;
    startNanos = world.getNanos();
    world.traceEvent(() -> "client sends " + description);
  }

  public boolean isDone() {
    return response != null;
  }

  /** Returns the response, with the status that an application would see. */
  public Response getResponse() {
    if (response == null) {
      throw new Violation(description + " has no response");
    }
    return response;
  }

  public Status getStatus() {
    return getResponse().getStatus();
  }

  /** Returns whether the write is acknowledged, as saved or as a duplicate. */
  public boolean isAcknowledged() {
    return isDone()
        && (getStatus() == Status.STATUS_SAVED || getStatus() == Status.STATUS_DUPLICATE);
  }

  /** Returns the time until the response, or until now if there is none. */
  public Duration getLatency() {
    return Duration.ofNanos((isDone() ? endNanos : world.getNanos()) - startNanos);
  }

  void complete(Response result) {
    Violation.check(response == null, "%s is answered twice", description);
    response = result.toBuilder().setStatus(Messages.getOutcome(result)).build();
    endNanos = world.getNanos();
    world.traceEvent(() -> "client receives " + this);
    checker.accept(getResponse());
  }

  @Override
  public String toString() {
    return response == null
        ? description + ": no response"
        : "%s: %s round=%d version=%d %s"
            .formatted(
                description,
                response.getStatus(),
                response.getRound(),
                response.getVersion(),
                response.getErrorMessage());
  }
}
