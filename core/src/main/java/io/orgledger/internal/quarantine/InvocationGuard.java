package io.orgledger.internal.quarantine;

import com.google.protobuf.ByteString;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the run that the protocol thread is in, so that another thread can name and abort it.
 * This is a sequence lock: a short run needs no atomic instruction and no allocation.
 */
public final class InvocationGuard {
  /** Odd during a run. */
  private final AtomicLong sequence = new AtomicLong();

  private String key = "";
  private String operation = "";
  private @Nullable ByteString requestInput;
  private volatile @Nullable Runnable abortCallback;
  private BiConsumer<Invocation, Throwable> failureListener = (run, error) -> {};

  /** Sets the receiver of {@link #reportFailure}, before the first run. */
  public void setFailureListener(BiConsumer<Invocation, Throwable> listener) {
    failureListener = listener;
  }

  /** Sets the input of the request that causes the next runs, or null if no request does. */
  public void setRequestInput(@Nullable ByteString input) {
    requestInput = input;
  }

  /** On another thread, the result is valid only if the run that it found has not ended. */
  public @Nullable ByteString getRequestInput() {
    return requestInput;
  }

  public void startRun(String key, String operation) {
    VarHandle.storeStoreFence();
    this.key = key;
    this.operation = operation;
    sequence.setRelease(sequence.getPlain() + 1);
  }

  /** Attributes the rest of the current run to {@code operation}, which no request names. */
  public void setOperation(String operation) {
    requestInput = null;
    VarHandle.storeStoreFence();
    this.operation = operation;
    VarHandle.releaseFence();
  }

  public void endRun() {
    sequence.setRelease(sequence.getPlain() + 1);
  }

  /**
   * Returns the last run if it was aborted.
   *
   * @param elapsedNanos the time from before {@link #startRun} until after {@link #endRun}
   */
  public @Nullable Invocation consumeAbort(long elapsedNanos) {
    // An abort needs two samples of the run, so none is in progress after a shorter run.
    if (abortCallback == null && elapsedNanos < InvocationCostSampler.SAMPLE_INTERVAL_NANOS / 2) {
      return null;
    }
    Runnable callback;
    synchronized (this) {
      callback = abortCallback;
      abortCallback = null;
    }
    if (callback == null) {
      return null;
    }
    callback.run();
    return getLastRun();
  }

  /** Reports an {@code error} of the current or last run that can stop the replica. */
  public void reportFailure(Throwable error) {
    failureListener.accept(getLastRun(), error);
  }

  private Invocation getLastRun() {
    return new Invocation((sequence.getPlain() - 1) | 1, key, operation);
  }

  /** Returns the current run, or null between runs. Any thread. */
  public @Nullable Invocation findCurrentRun() {
    Invocation run = new Invocation(sequence.get(), key, operation);
    VarHandle.acquireFence();
    return run.sequence() % 2 == 1 && run.sequence() == sequence.get() ? run : null;
  }

  /**
   * Makes the protocol thread discard the outcome of {@code run}. Has no effect if the run has
   * ended or is already aborted. Any thread.
   *
   * @param onAborted runs on the calling thread, while the protocol thread cannot leave the run
   * @param onEnded runs on the protocol thread when the run has ended
   */
  public synchronized void abortRun(Invocation run, Runnable onAborted, Runnable onEnded) {
    if (sequence.get() == run.sequence() && abortCallback == null) {
      onAborted.run();
      abortCallback = onEnded;
    }
  }
}
