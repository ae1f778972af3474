package io.orgledger.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.quarantine.Invocation;
import io.orgledger.internal.quarantine.QuarantineObject;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A command that blocks its replica, and a model of the watchdog's thread. The simulator has one
 * thread, so the run returns at once, aborted, and the process is paused for the command's
 * duration. Meanwhile another process stores the entry, as late as a watchdog would.
 */
public final class BlockingCommands {
  public static final String NAME = "block";

  /** The command timeout, up to that of a spinning command with two thirds of a core. */
  private static final Duration MIN_DETECTION_TIME = Duration.ofSeconds(1);

  private static final Duration MAX_DETECTION_TIME = Duration.ofMillis(1500);

  private static final Command<Long, Empty> BLOCK =
      Command.of(NAME, 1, Codec.LONG, Codec.EMPTY, (transaction, millis) -> Empty.INSTANCE);
  private static final Command<Long, Empty> SET_TIMER =
      Command.of(
          "block.set_timer",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, millis) -> {
            if (millis == 0) {
              transaction.cancelTimer(NAME);
            } else {
              transaction.setTimerAfter(NAME, Duration.ofMillis(500), BLOCK, millis);
            }
            return Empty.INSTANCE;
          });

  private final SimulatedWorld world;
  private final Map<String, Integer> runCountsByKey = new HashMap<>();
  private int watchdogCount;
  private int requestCount;
  private long lastResumeNanos;

  BlockingCommands(SimulatedWorld world) {
    this.world = world;
  }

  public Request encodeBlock(String key, Duration duration) {
    return encodeWrite(key, BLOCK, duration);
  }

  /** Returns a write that sets a timer that blocks, or cancels it if {@code duration} is zero. */
  public Request encodeSetTimer(String key, Duration duration) {
    return encodeWrite(key, SET_TIMER, duration);
  }

  /** Returns how often the command has blocked a holder of {@code key}. */
  public int getRunCount(String key) {
    return runCountsByKey.getOrDefault(key, 0);
  }

  /** Returns the world's time at which the last blocked process resumes; 0 if none has blocked. */
  public long getLastResumeNanos() {
    return lastResumeNanos;
  }

  Application createDefinitions(SimulatedProcess process, InvocationInterceptor interceptor) {
    return Application.newBuilder()
        .addCommand(SET_TIMER)
        .addCommand(
            Command.of(
                NAME,
                1,
                Codec.LONG,
                Codec.EMPTY,
                (transaction, millis) -> blockProcess(process, interceptor, transaction, millis)))
        .build();
  }

  private Request encodeWrite(String key, Command<Long, Empty> command, Duration duration) {
    RequestId id = RequestId.of(NAME + ++requestCount);
    return Messages.encodeWrite(Write.of(key, id, command, duration.toMillis()));
  }

  private Empty blockProcess(
      SimulatedProcess process,
      InvocationInterceptor interceptor,
      Transaction transaction,
      long millis) {
    world.traceEvent(() -> process.getAddress() + " blocks on " + transaction.getKey());
    runCountsByKey.merge(transaction.getKey(), 1, Integer::sum);
    Invocation run = requireNonNull(interceptor.guard().findCurrentRun());
    QuarantineEntry entry =
        QuarantineEntry.newBuilder().setKey(run.key()).setOperation(run.operation()).build();
    interceptor
        .guard()
        .abortRun(run, () -> {}, () -> interceptor.quarantine().addLocalEntry(entry));
    process.pause();
    long durationNanos = Duration.ofMillis(millis).toNanos();
    lastResumeNanos = Math.max(lastResumeNanos, world.getNanos() + durationNanos);
    world.schedule(durationNanos, process::resume);
    world.schedule(
        world.getRandom().nextLong(MIN_DETECTION_TIME.toNanos(), MAX_DETECTION_TIME.toNanos()),
        () -> storeEntry(process, entry, () -> interceptor.quarantine().markStored(entry)));
    return Empty.INSTANCE;
  }

  private void storeEntry(SimulatedProcess blocked, QuarantineEntry entry, Runnable onStored) {
    SimulatedProcess watchdog = world.startProcess("watchdog-" + ++watchdogCount);
    new QuarantineObject(watchdog, new StoreClient(watchdog.getStore(), watchdog, blocked::isAlive))
        .addEntry(
            entry,
            new QuarantineObject.Callback() {
              @Override
              public void onCompleted(List<QuarantineEntry> previousEntries) {
                blocked.execute(onStored);
              }

              @Override
              public void onFailed(Exception cause) {
                throw new Violation("cannot quarantine key=" + entry.getKey() + ": " + cause);
              }
            });
  }
}
