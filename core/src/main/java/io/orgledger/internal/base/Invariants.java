package io.orgledger.internal.base;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks that stay enabled in production. */
public final class Invariants {
  private Invariants() {}

  /** A bug. The runtime stops the replica when this, or any exception, escapes from an event. */
  public static final class InvariantViolationException extends IllegalStateException {
    InvariantViolationException(String message) {
      super(message);
    }
  }

  @FormatMethod
  public static void checkInvariant(
      boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new InvariantViolationException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
