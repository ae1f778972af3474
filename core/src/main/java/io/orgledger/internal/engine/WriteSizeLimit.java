package io.orgledger.internal.engine;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.key.WriteSizeProbe;
import io.orgledger.internal.state.StateSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * Limits writes after the store has refused the size of an object. The refusal of a log object ends
 * the log, so a write of a new size first waits for the put of a temporary object of that size. If
 * the store refuses that probe, further probes bisect its limit.
 */
final class WriteSizeLimit implements WriteSizeProbe {
  private static final ByteString PROBE_BLOCK = ByteString.copyFrom(new byte[64 << 10]);
  private static final int PRECISION_BYTES = 4 << 10;

  /** Afterwards a write finds out whether an operator has raised the store's limit. */
  private static final long DURATION_NANOS = MINUTES.toNanos(1);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final List<Runnable> probeCallbacks = new ArrayList<>();
  private long probedBytes = StateSettings.LARGE_INPUT_BYTES;
  private long refusedProbeBytes = Long.MAX_VALUE;
  private long probeRefusalNanos;
  private long refusedBytes;
  private long refusalNanos;

  WriteSizeLimit(Scheduler scheduler, ObjectStore store, Metrics metrics) {
    this.store = store;
    this.scheduler = scheduler;
    metrics
        .getProblems()
        .setSource(
            "write size limit",
            sink -> {
              if (getMinRefusedBytes() != Long.MAX_VALUE) {
                sink.accept(new Problem(Problem.Kind.WRITE_SIZE_LIMIT, null, describeRefusal()));
              }
            });
  }

  @Override
  public boolean needsProbe(int inputBytes) {
    // One eighth covers the log's encoding.
    return inputBytes > StateSettings.LARGE_INPUT_BYTES
        && inputBytes + inputBytes / 8L > probedBytes
        && getMaxWriteBytes() - probedBytes > PRECISION_BYTES;
  }

  @Override
  public void startProbe(int inputBytes, Runnable onEnded) {
    probeCallbacks.add(onEnded);
    if (probeCallbacks.size() > 1) {
      return;
    }
    // A second eighth saves a probe for each slightly larger input.
    long midpointBytes = probedBytes + (getMaxWriteBytes() - probedBytes) / 2;
    int bodyBytes = (int) Math.min(inputBytes + inputBytes / 4L, midpointBytes);
    int blockCount = bodyBytes / PROBE_BLOCK.size() + 1;
    ByteString body =
        ByteString.copyFrom(Collections.nCopies(blockCount, PROBE_BLOCK)).substring(0, bodyBytes);
    String name =
        ObjectNames.PROBE_PREFIX + HexFormat.of().toHexDigits(scheduler.getRandom().nextLong());
    store.put(
        name,
        body,
        PutCondition.IF_ABSENT,
        result -> {
          if (result instanceof Failed failure && failure.kind() == FailureKind.TOO_LARGE) {
            refusedProbeBytes = bodyBytes;
            probeRefusalNanos = scheduler.getNanos();
          } else {
            // Any other failure says nothing about the size, and the commit retries it.
            probedBytes = bodyBytes;
            store.delete(List.of(name), deleted -> {});
          }
          probeCallbacks.forEach(scheduler::execute);
          probeCallbacks.clear();
        });
  }

  void recordRefusal(long objectBytes) {
    probedBytes = StateSettings.LARGE_INPUT_BYTES;
    refusedBytes = objectBytes;
    refusalNanos = scheduler.getNanos();
  }

  /** A refused log object may hold several writes, so each such refusal halves this estimate. */
  long getMaxWriteBytes() {
    return Math.min(getMinRefusedBytes(), isActive() ? refusedBytes / 2 : Long.MAX_VALUE);
  }

  /** Returns the smallest size of a recently refused object, or {@link Long#MAX_VALUE}. */
  long getMinRefusedBytes() {
    return Math.min(
        scheduler.getNanos() - probeRefusalNanos < DURATION_NANOS
            ? refusedProbeBytes
            : Long.MAX_VALUE,
        isActive() ? refusedBytes : Long.MAX_VALUE);
  }

  String describeRefusal() {
    return "the store or its proxy has refused an object of %d bytes as too large"
        .formatted(isActive() ? refusedBytes : refusedProbeBytes);
  }

  private boolean isActive() {
    return refusedBytes != 0 && scheduler.getNanos() - refusalNanos < DURATION_NANOS;
  }
}
