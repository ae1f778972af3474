package io.orgledger.internal.base;

import java.io.PrintWriter;
import java.io.Writer;

/** Handles what application code throws. */
public final class Throwables {
  private Throwables() {}

  /**
   * Returns {@code error}, or a substitute that names its class if printing it throws. Its methods
   * are application code too, and loggers and futures call them.
   */
  public static Throwable toPrintable(Throwable error) {
    try {
      var discarded = new PrintWriter(Writer.nullWriter());
      discarded.write(error.toString());
      discarded.print(error.getMessage());
      error.printStackTrace(discarded);
      return error;
    } catch (Throwable failure) {
      return new IllegalStateException(
          error.getClass().getName() + ", whose message threw " + failure.getClass().getName());
    }
  }
}
