package io.orgledger.internal.base;

import java.util.ArrayList;
import java.util.List;

/** Cancels the callbacks of a component when it closes. */
public final class Lifetime {
  private final List<Runnable> closeActions = new ArrayList<>(0);
  private boolean active = true;

  public boolean isActive() {
    return active;
  }

  public void close() {
    if (active) {
      active = false;
      closeActions.forEach(Runnable::run);
      closeActions.clear();
    }
  }

  /** Runs {@code action} in {@link #close}, which must not have been called yet. */
  void runOnClose(Runnable action) {
    closeActions.add(action);
  }

  /** Returns a task that runs {@code task} unless this lifetime has been closed by then. */
  public Runnable bindTask(Runnable task) {
    return () -> {
      if (active) {
        task.run();
      }
    };
  }
}
