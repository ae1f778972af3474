package io.orgledger.cli;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/** Prints a growing count on standard error, at most every 2 s. Thread-safe. */
final class ProgressPrinter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long startNanos = System.nanoTime();
  private long lastPrintNanos = startNanos;

  synchronized void reportCount(PrintWriter err, long count, String unit) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPrintNanos >= INTERVAL_NANOS) {
      lastPrintNanos = nowNanos;
      long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos);
      err.println(count + " " + unit + " after " + elapsedSeconds + " s");
    }
  }
}
