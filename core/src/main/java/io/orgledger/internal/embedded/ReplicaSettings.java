package io.orgledger.internal.embedded;

import io.orgledger.api.Application;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OwnershipListener;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@code ReplicaBuilder} has collected, apart from the {@link Environment}. */
public record ReplicaSettings(
    String name,
    Application application,
    @Nullable Executor callbackExecutor,
    List<OwnershipListener> ownershipListeners,
    @Nullable Consumer<OrgledgerException> fatalErrorHandler,
    @Nullable OpenTelemetryTracer tracer,
    Duration startTimeout,
    Duration requestTimeout,
    Duration commandTimeout,
    Duration standbyDuration,
    Duration stallTolerance,
    WeightSettings weight,
    Duration maxViewDelay,
    Duration maxClockSkew,
    boolean holdsFeatureLevel,
    Duration featureLevelRiseDelay,
    int engineCount,
    ExecutionSettings execution,
    EngineSettings engine) {}
