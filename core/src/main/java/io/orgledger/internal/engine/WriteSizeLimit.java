package io.orgledger.internal.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.WriteSizeProbe;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits writes after the store has refused the size of an object. The refusal of a log object ends
 * the log, so a write of a new size first waits for the put of a temporary object of that size.
 */
final class WriteSizeLimit implements WriteSizeProbe {
  private static final ByteString PROBE_BLOCK = ByteString.copyFrom(new byte[64 << 10]);

  /** The rest of a write's run: its index, and the root's records, which spill at 32 KiB. */
  private static final int RUN_OVERHEAD_BYTES = 36 << 10;

  /** Afterwards a write finds out whether an operator has raised the store's limit. */
  private static final long DURATION_NANOS = MINUTES.toNanos(1);

  private static final Backoff RETRY_NANOS =
      new Backoff(MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(1000));

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final List<Runnable> probeCallbacks = new ArrayList<>();
  private long probedBytes = StateSettings.LARGE_WRITE_BYTES;
  private long refusedProbeBytes = Long.MAX_VALUE;
  private long probeRefusalNanos;
  private long refusedBytes;
  private long refusalNanos;
  private int failedProbeCount;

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
  public PagePins.@Nullable Prerequisite findProbe(long writeBytes) {
    return needsProbe(writeBytes) ? onEnded -> probeSize(writeBytes, onEnded) : null;
  }

  private boolean needsProbe(long writeBytes) {
    return writeBytes > probedBytes && writeBytes <= getMaxWriteBytes();
  }

  /** After a failed probe the write runs again, so the probes end when its request expires. */
  private void probeSize(long writeBytes, Runnable onEnded) {
    if (!needsProbe(writeBytes)) {
      scheduler.execute(onEnded);
      return;
    }
    probeCallbacks.add(
        () -> {
          if (failedProbeCount > 0) {
            onEnded.run();
          } else {
            probeSize(writeBytes, onEnded);
          }
        });
    if (probeCallbacks.size() == 1) {
      // The surplus saves a probe for each slightly larger write.
      long paddedBytes = writeBytes + writeBytes / 8;
      putProbe(needsProbe(paddedBytes) ? paddedBytes : writeBytes);
    }
  }

  private void putProbe(long writeBytes) {
    int bodyBytes = Math.toIntExact(writeBytes + RUN_OVERHEAD_BYTES);
    int blockCount = bodyBytes / PROBE_BLOCK.size() + 1;
    ByteString body =
        ByteString.copyFrom(Collections.nCopies(blockCount, PROBE_BLOCK)).substring(0, bodyBytes);
    String name =
        ObjectNames.PROBE_PREFIX + HexFormat.of().toHexDigits(scheduler.getRandom().nextLong());
    store.put(name, body, PutCondition.IF_ABSENT, result -> finishProbe(name, writeBytes, result));
  }

  private void finishProbe(String name, long writeBytes, PutResult result) {
    if (result instanceof Failed failure && failure.kind() == FailureKind.TOO_LARGE) {
      refusedProbeBytes = writeBytes;
      probeRefusalNanos = scheduler.getNanos();
    } else {
      store.delete(List.of(name), deleted -> {});
      if (result instanceof Failed) {
        // The size is still untested.
        scheduler.schedule(
            RETRY_NANOS.sampleDelay(failedProbeCount++, scheduler.getRandom()),
            this::runProbeCallbacks);
        return;
      }
      probedBytes = writeBytes;
    }
    failedProbeCount = 0;
    runProbeCallbacks();
  }

  private void runProbeCallbacks() {
    probeCallbacks.forEach(scheduler::execute);
    probeCallbacks.clear();
  }

  void recordRefusal(long objectBytes) {
    probedBytes = StateSettings.LARGE_WRITE_BYTES;
    refusedBytes = objectBytes;
    refusalNanos = scheduler.getNanos();
  }

  /** A refused log object may hold several writes, so each such refusal halves this estimate. */
  @Override
  public long getMaxWriteBytes() {
    return Math.min(getMinRefusedBytes() - 1, isActive() ? refusedBytes / 2 : Long.MAX_VALUE);
  }

  @Override
  public long getMinRefusedBytes() {
    return Math.min(
        refusedProbeBytes != Long.MAX_VALUE
                && scheduler.getNanos() - probeRefusalNanos < DURATION_NANOS
            ? refusedProbeBytes
            : Long.MAX_VALUE,
        isActive() ? refusedBytes : Long.MAX_VALUE);
  }

  String describeRefusal() {
    return "the store or its proxy has refused an object of %d bytes as too large"
        .formatted(isActive() ? refusedBytes : refusedProbeBytes + RUN_OVERHEAD_BYTES);
  }

  private boolean isActive() {
    return refusedBytes != 0 && scheduler.getNanos() - refusalNanos < DURATION_NANOS;
  }
}
