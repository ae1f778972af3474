package io.orgledger.testkit.audit;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A broken promise or safety rule. */
public final class Violation extends AssertionError {
  public Violation(String message) {
    super(message);
  }

  @FormatMethod
  public static void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new Violation(String.format(Locale.ROOT, format, arguments));
    }
  }
}
