package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.direct.DirectQuarantine;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.quarantine.Invocation;
import io.orgledger.internal.quarantine.QuarantineObject;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.store.ObjectStore;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs and stores this replica's quarantine entries, in order. Each change gets its own threads and
 * connections, since on one core the protocol thread does the replica's I/O too. Thread-safe.
 */
final class QuarantineRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineRecorder.class);
  private static final int MAX_STORED_FRAME_COUNT = 16;
  private static final long FINAL_WAIT_SECONDS = 2;

  private final String replicaName;
  private final Executor protocolExecutor;
  private final QuarantineTable table;
  private final Function<EventLoop, ObjectStore> storeOpener;
  private final Executor executor = Callbacks.createPool();
  private final long processId;

  /** The keys on which this process may have a trial. */
  private final Set<String> trialKeys = ConcurrentHashMap.newKeySet();

  private volatile CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);

  QuarantineRecorder(
      String replicaName,
      long processId,
      Executor protocolExecutor,
      QuarantineTable table,
      Function<EventLoop, ObjectStore> storeOpener) {
    this.replicaName = replicaName;
    this.processId = processId;
    this.protocolExecutor = protocolExecutor;
    this.table = table;
    this.storeOpener = storeOpener;
  }

  /** Starts the polls of the table. Protocol thread only. */
  void loadTable(Runnable onLoaded) {
    table.setTrialRecorder(
        (expected, next) -> {
          // The table repeats its request after each poll, so a store outage must not queue them
          // all.
          if (lastChange.isDone()) {
            trialKeys.add(next.getKey());
            submitTask(() -> applyChange(quarantine -> quarantine.replaceEntry(expected, next)));
          }
        });
    table.start(processId, onLoaded);
  }

  /** Ends the trials on a key that has left this process, whose next holder they would block. */
  void passTrials(String key) {
    if (trialKeys.remove(key)) {
      submitTask(() -> applyChange(quarantine -> quarantine.passTrials(processId, key)));
    }
  }

  /** Blocks for a limited time, so that an exit after a drain is not taken for a failed trial. */
  void passAllTrials() {
    trialKeys.forEach(this::passTrials);
    waitUntilStored();
  }

  /** Starts to store an entry whose reason is that {@code run} had {@code effect}. */
  QuarantineEntry addEntry(Invocation run, String effect, Throwable stack) {
    QuarantineEntry entry = newEntry(run, effect, stack).build();
    submitTask(() -> applyChange(quarantine -> quarantine.addEntry(entry)));
    executor.execute(
        () ->
            LOG.error(
                "quarantining {} on key \"{}\" until 'orgledger quarantine release': {}",
                run.operation(),
                Text.escapeForLog(run.key()),
                entry.getReason(),
                stack));
    return entry;
  }

  /**
   * Starts to store an entry that applies only to other processes, and only if another process has
   * left one too. Returns the action that removes both.
   *
   * @param input that of the request that caused {@code run}, if any
   */
  Runnable addProvisionalEntry(
      Invocation run, @Nullable ByteString input, String effect, Throwable stack) {
    QuarantineEntry entry =
        newEntry(run, effect, stack)
            .setProvisionalProcessId(processId)
            .setInputHash(QuarantineObject.hashInput(input))
            .build();

    // Runs can be shorter than the store requests, so the entry of an ended run is not stored.
    AtomicBoolean isPending = new AtomicBoolean(true);
    submitTask(
        () -> {
          if (isPending.getAndSet(false)) {
            LOG.warn(
                "{} on key \"{}\" allocates much of the heap, and is quarantined if two"
                    + " processes in turn exit during such a run",
                run.operation(),
                Text.escapeForLog(run.key()));
            applyChange(quarantine -> quarantine.addEntry(entry));
          }
        });

    Predicate<QuarantineEntry> isOwn =
        other ->
            other.getProvisionalProcessId() == processId
                && other.getTrialCount() == 0
                && QuarantineObject.matches(other, run.key(), run.operation());
    return () -> {
      if (!isPending.getAndSet(false)) {
        submitTask(() -> applyChange(quarantine -> quarantine.removeEntries(isOwn)));
      }
    };
  }

  /** Applies a result of {@link #addEntry} here before a poll has read it. Protocol thread only. */
  void applyLocally(QuarantineEntry entry) {
    table.addLocalEntry(entry);
    var unused = lastChange.thenRunAsync(() -> table.markStored(entry), protocolExecutor);
  }

  /** Blocks for a limited time, until the changes so far have ended. */
  void waitUntilStored() {
    lastChange.copy().completeOnTimeout(null, FINAL_WAIT_SECONDS, SECONDS).join();
  }

  private QuarantineEntry.Builder newEntry(Invocation run, String effect, Throwable stack) {
    return QuarantineEntry.newBuilder()
        .setKey(run.key())
        .setOperation(run.operation())
        .setReason("it " + effect + " on " + replicaName)
        .setTimeMillis(System.currentTimeMillis())
        .addAllStack(
            Arrays.stream(stack.getStackTrace())
                .limit(MAX_STORED_FRAME_COUNT)
                .map(StackTraceElement::toString)
                .toList());
  }

  private synchronized void submitTask(Runnable task) {
    lastChange =
        lastChange
            .thenRunAsync(task, executor)
            .exceptionally(
                error -> {
                  LOG.error("cannot store a change of the quarantine", error);
                  return null;
                });
  }

  private void applyChange(Function<DirectQuarantine, CompletableFuture<?>> change) {
    StoreWorkers workers =
        StoreWorkers.open(StoreAccessSettings.DEFAULT, (loop, index) -> storeOpener.apply(loop));
    try (var quarantine = new DirectQuarantine(workers)) {
      change.apply(quarantine).join();
    }
  }
}
