package io.orgledger.internal.history;

import io.orgledger.internal.state.LoggedWrites;
import org.jspecify.annotations.Nullable;

/** One round of a key in a log. */
public interface LoggedRound extends PackedChanges.Round {
  /** Keeps the writes that follow {@code writes} out of commits and runs; null ends that. */
  void setLoggableWrites(@Nullable LoggedWrites writes);

  void runAfterAcquire(Runnable callback);
}
