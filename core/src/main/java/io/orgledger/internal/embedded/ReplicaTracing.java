package io.orgledger.internal.embedded;

import io.orgledger.internal.tracing.OpenTelemetryTracer;
import org.jspecify.annotations.Nullable;

/** What a server in the same process needs for its spans. {@code Replica.unwrap} returns it. */
public interface ReplicaTracing {
  /** Returns null if tracing is off. */
  @Nullable OpenTelemetryTracer findTracer();
}
