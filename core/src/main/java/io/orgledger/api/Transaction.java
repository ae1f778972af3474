package io.orgledger.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key during a command. Reads see the transaction's own changes. The changes and
 * the request id are saved together when the command returns, and are discarded if it throws.
 * Exceeding one of the {@link Limits} causes a {@link RejectedException}.
 */
public interface Transaction extends StateView {
  /** Sets the value of {@code name} to a copy of {@code value}. */
  void put(String name, byte[] value);

  /** Sets the value of {@code name} to the encoding of {@code value}. */
  default <T> void put(String name, Codec<T> codec, T value) {
    put(name, codec.encode(value));
  }

  /** Removes the entry {@code name}, if there is one. */
  void delete(String name);

  /**
   * Adds {@code amount} to the counter {@code name}, which starts at 0, and returns the sum.
   *
   * @throws RejectedException with {@link ErrorCodes#LIMIT_EXCEEDED} if the sum overflows
   */
  default long add(String name, long amount) {
    long sum;
    try {
      sum = Math.addExact(getLong(name), amount);
    } catch (ArithmeticException e) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED, "adding " + amount + " overflows the counter " + name);
    }
    put(name, Codec.LONG, sum);
    return sum;
  }

  /**
   * Removes the caller's entries, timers and outbox entries. On a key that has no {@link Namespace}
   * this is {@link #clearKey}. On any other it deletes them one by one, up to 100,000, and leaves
   * the pause and the other namespaces unchanged.
   */
  void clear();

  /**
   * Erases the key: removes the entries, timers and outbox entries of all namespaces and the stored
   * results of earlier writes, and ends a pause other than that of a restore, in constant time. The
   * key keeps its round, version and request ids, and the ledger's next invoice number and erasure
   * count. The holder then deletes every copy from the bucket, which involves all replicas; {@link
   * #findErasure} shows when it has finished.
   *
   * <p>A key that has received messages also keeps their receipts, which takes time for each
   * sender.
   *
   * @throws RejectedException with {@link ErrorCodes#MESSAGE_CONFLICT} while a message of this key
   *     is pending, as does {@link #clear}
   */
  default void clearKey() {
    // Only implementations outside this library, such as test doubles, use this body.
    clear();
  }

  /**
   * Returns the entries and timers of all namespaces to the past state of a {@link RestorePlan},
   * and returns the changed entries. The request ids of the writes since then count as unused,
   * except those of rejections and of {@linkplain Command#asIrreversible irreversible} commands.
   * The outbox and the pause stay as they are, and timers that have fired since then fire again.
   *
   * @throws RejectedException with {@link ErrorCodes#STALE_PLAN} if the key has had a write since
   *     the plan. The holder then refuses the key's other commands for up to 10 s, so that the next
   *     plan succeeds. Declare the command {@link Command#asAdminOnly}.
   */
  default List<EntryChange> applyRestore(byte[] planContent) {
    // Only implementations outside this library, such as test doubles, use this body.
    throw new UnsupportedOperationException("applyRestore");
  }

  /**
   * Returns the versions at which this write's request id was saved before {@linkplain
   * #applyRestore restores} undid them. It is empty unless the request is sent again after one.
   */
  default List<Long> listUndoneRequestVersions() {
    return List.of();
  }

  /**
   * Returns the name of the command that this write's request or timer names, also while that
   * command executes another one. It is empty for any other write.
   */
  default String getCommandName() {
    return "";
  }

  /**
   * Schedules {@code command} to run once at or after {@code dueTime}, replacing any timer with the
   * same {@code id}. It fires even if the key gets no traffic. The write that runs the command also
   * removes the timer, so its effect is applied once; the command may set the timer again.
   *
   * <p>If the command throws, or the holder has not registered it, the timer stays with its {@link
   * Timer#lastError} and is tried again with backoff. Other timers are not delayed.
   */
  <I> void setTimer(String id, Instant dueTime, Command<I, ?> command, I input);

  /**
   * Like {@link #setTimer}, for {@code delay} after {@link #getTime}. If the clock steps back to
   * before that time, the delay starts again, so a clock that was ahead does not postpone the
   * timer. While the holder's clock and the store's disagree, the delay is longer by their
   * difference, so that it never ends early.
   */
  <I> void setTimerAfter(String id, Duration delay, Command<I, ?> command, I input);

  /** Removes the timer {@code id}, and returns whether there was one. */
  boolean cancelTimer(String id);

  /** Ends the backoff of the timer {@code id}, and returns whether there is such a timer. */
  boolean retryTimer(String id);

  /** Returns the result of {@code function}, and discards its changes if it throws. */
  default <R> R callAtomically(Supplier<R> function) {
    // Only implementations outside this library, such as test doubles, use this body.
    return function.get();
  }

  /** Returns the timer that runs this command, or null if a request does. */
  @Nullable Timer getFiredTimer();

  /**
   * Returns whether an export was ever imported into this cluster, or an operator has accepted the
   * loss of writes that may have delivered messages. If so, this command may have run before with
   * another outcome, and delivered its messages, even for a new key. False within an import.
   */
  boolean isRestored();

  /**
   * Applies the lower bounds of a {@link RequestId}'s timestamp to {@code timestamp}: 35 days, and
   * the key's {@linkplain ImportTransaction#setRequestFloorMillis request floor}. Unlike {@link
   * #getTime}, a check that passes does not make the write wait for clocks that disagree.
   *
   * @throws RejectedException with {@link ErrorCodes#OUTSIDE_WINDOW}
   */
  default void checkTimestampAge(Instant timestamp) {
    // Only implementations outside this library, such as test doubles, use this body.
  }

  /**
   * Like {@link #checkTimestampAge}, for the upper bound of one hour after the current time. It
   * passes within an import.
   */
  default void checkTimestampLead(Instant timestamp) {
    // Only implementations outside this library, such as test doubles, use this body.
  }

  /**
   * Returns the time of the latest restore, promotion or accepted loss that may have dropped writes
   * of this key, or null. Those writes may have used values that a counter of this key has yet to
   * reach; see {@link #skipLostValues}. Null within an import.
   */
  default @Nullable Instant findLossyRestoreTime() {
    // Only implementations outside this library, such as test doubles, use this body.
    return null;
  }

  /**
   * Advances the counter {@code counterName} past the values that dropped writes may have used,
   * once for each {@linkplain #findLossyRestoreTime loss}. Call it before each {@link #add} whose
   * result leaves the key as an identifier.
   *
   * <p>The counter then includes the time of the loss in epoch milliseconds, which the entry {@code
   * offsetName} stores. Its range is unused, unless the dropped writes have taken more values than
   * there were milliseconds since the previous loss.
   */
  default void skipLostValues(String counterName, String offsetName) {
    Instant lossTime = findLossyRestoreTime();
    if (lossTime == null) {
      return;
    }
    long offset = lossTime.toEpochMilli();
    long previousOffset = getLong(offsetName);
    if (offset != previousOffset) {
      // The counter must also advance if the importer's clock was behind that of the last restore.
      add(counterName, offset > previousOffset ? offset - previousOffset : offset);
      put(offsetName, Codec.LONG, offset);
    }
  }

  /**
   * Returns the cluster's feature level: 2 while replicas of release 0.2.0 may be members, and 3
   * once they are fenced. It is constant within a transaction. A later transaction on the key can
   * see a lower one, at a holder that has not yet learned of the rise.
   */
  default int getFeatureLevel() {
    // Only implementations outside this library, such as test doubles, use this body.
    return Cluster.LATEST_FEATURE_LEVEL;
  }

  /**
   * Sends a message: once this write is saved, {@code command} runs on {@code key} exactly once,
   * and then its {@link MessageCompletion} on this key. Messages are not ordered, and wait while
   * this key is paused or an export runs. Register the command with {@link
   * Application.Builder#addMessage}.
   *
   * <p>A {@link RejectedException} of the command is final. After any other failure the message
   * stays pending, and is tried again without a time limit. Neither key can be restored to a
   * version before its part of a message.
   *
   * @return the id for {@link #findPendingMessage}
   * @throws RejectedException with {@link ErrorCodes#INVALID} for a malformed {@code key}, or below
   *     feature level 3
   */
  default <I> String send(String key, Command<I, ?> command, I input) {
    // Only implementations outside this library, such as test doubles, use this body.
    throw new UnsupportedOperationException("send");
  }

  /**
   * Adds an outbox entry. Once this write is saved, {@code message} is delivered to the outbox's
   * handler at least once.
   *
   * @return false, with nothing changed, if an unanswered entry of any version of {@code outbox}
   *     has this {@code id}
   */
  <M> boolean enqueue(Outbox<M, ?> outbox, String id, M message);

  /**
   * Removes the entry {@code id} of {@code outbox}, and returns whether there was one. An attempt
   * that is in flight continues, and its answer goes to the {@linkplain Outbox#withLateCompletion
   * late completion}, if there is one.
   */
  boolean cancelOutboxEntry(Outbox<?, ?> outbox, String id);

  /** Like {@link #cancelOutboxEntry(Outbox, String)}, for every outbox. */
  boolean cancelOutboxEntry(String id);

  /**
   * Makes the entry {@code id} of {@code outbox} due now, and returns whether there is such an
   * entry. A parked entry starts a new maximum age.
   */
  boolean retryOutboxEntry(Outbox<?, ?> outbox, String id);

  /** Like {@link #retryOutboxEntry(Outbox, String)}, for every outbox. */
  boolean retryOutboxEntry(String id);

  /**
   * Makes the maximum age of the entry {@code id}, in every outbox, count from {@code time}, or
   * from its next attempt if that is null. An entry that is enqueued again can thus keep the age
   * that its id has at the receiver. Returns whether there is such an entry.
   */
  boolean setFirstAttemptTime(String id, @Nullable Instant time);

  /**
   * Pauses or resumes all timers and outbox entries of the key, including those added during the
   * pause. What became due during the pause runs after it.
   */
  void setPaused(boolean paused);

  /** Has the effect of {@link Pauses#RESUME_MESSAGES}. */
  default void resumeMessages() {
    // Only implementations outside this library, such as test doubles, use this body.
    throw new UnsupportedOperationException("resumeMessages");
  }
}
