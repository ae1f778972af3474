package io.orgledger.internal.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.quarantine.Invocation;
import io.orgledger.internal.quarantine.InvocationCostSampler;
import io.orgledger.internal.quarantine.InvocationGuard;
import org.jspecify.annotations.Nullable;

/**
 * Decides which runs are quarantined: one that exceeds the command timeout, throws what stops the
 * replica, exits the JVM, or exhausts the heap.
 *
 * <p>A JVM may exit at its first {@link OutOfMemoryError}. A run that allocates much therefore gets
 * a provisional entry ahead of that, which is removed if the run ends without the error. Correct
 * runs allocate that much too, so the entry applies only after the exits of two processes.
 */
final class InvocationSupervisor {
  private static final long SUSPECT_ALLOCATION_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final InvocationGuard guard;
  private final QuarantineRecorder recorder;
  private final long timeoutNanos;
  private final InvocationCostSampler costSampler =
      new InvocationCostSampler(() -> getProbe().readUsage());
  private final Thread exitHook = new Thread(this::recordExit, "orgledger-exit");
  private @Nullable ThreadProbe probe;

  // Guarded by this.
  private @Nullable Suspect suspect;

  private record Suspect(Invocation run, Runnable entryRemoval) {}

  InvocationSupervisor(InvocationGuard guard, QuarantineRecorder recorder, long timeoutNanos) {
    this.guard = guard;
    this.recorder = recorder;
    this.timeoutNanos = timeoutNanos;
  }

  void start(ThreadProbe protocolThread) {
    probe = protocolThread;
    guard.setFailureListener(this::recordFailure);
    changeExitHook(() -> Runtime.getRuntime().addShutdownHook(exitHook));
  }

  void stop() {
    changeExitHook(() -> Runtime.getRuntime().removeShutdownHook(exitHook));
  }

  String describeCurrentRun() {
    Invocation run = guard.findCurrentRun();
    return run == null
        ? "outside any command"
        : "in " + run.operation() + " on key \"" + Text.escapeForLog(run.key()) + "\"";
  }

  /** Called on the watchdog's thread. */
  synchronized void takeSample(boolean isNewEvent) {
    if (isNewEvent) {
      costSampler.startEvent();
    }
    Invocation run = guard.findCurrentRun();
    costSampler.recordSample(run);
    if (suspect != null && !suspect.run().equals(run)) {
      suspect.entryRemoval().run();
      suspect = null;
    }
    if (run == null) {
      return;
    }
    if (costSampler.getBlockedNanos() >= timeoutNanos) {
      abortRun(run);
    } else if (suspect == null && costSampler.getAllocatedBytes() >= SUSPECT_ALLOCATION_BYTES) {
      ByteString input = guard.getRequestInput();
      Throwable stack = getProbe().captureStack();
      suspect =
          new Suspect(run, recorder.addProvisionalEntry(run, input, "filled the heap", stack));
    }
  }

  private void abortRun(Invocation run) {
    String effect = "blocked the protocol thread for " + NANOSECONDS.toMillis(timeoutNanos) + " ms";
    QuarantineEntry[] entry = new QuarantineEntry[1];
    guard.abortRun(
        run,
        () -> {
          entry[0] = recorder.addEntry(run, effect, getProbe().captureStack());
          getProbe().thread().interrupt();
        },
        () -> {
          // The interrupt must not reach the channels of the protocol thread.
          boolean unused = Thread.interrupted();
          recorder.applyLocally(entry[0]);
        });
  }

  /** Called on the protocol thread. */
  private synchronized void recordFailure(Invocation run, Throwable error) {
    if (!(error instanceof OutOfMemoryError)) {
      recorder.addEntry(run, "stopped the replica", error);
      // The peers take the key over as soon as this replica closes its port.
      recorder.waitUntilStored();
    } else if (suspect != null && suspect.run().equals(run)) {
      recorder.applyLocally(recorder.addEntry(run, "filled the heap", error));
    }
  }

  private void recordExit() {
    Invocation run = guard.findCurrentRun();
    Throwable stack = getProbe().captureStack();
    if (run != null && Callbacks.hasExitCall(stack.getStackTrace())) {
      recorder.addEntry(run, "exited the JVM", stack);
    }
    recorder.waitUntilStored();
  }

  private ThreadProbe getProbe() {
    return requireNonNull(probe);
  }

  private static void changeExitHook(Runnable change) {
    try {
      change.run();
    } catch (IllegalStateException shutdownInProgress) {
      // The hooks have started.
    }
  }
}
