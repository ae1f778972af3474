package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning every few seconds, for faults that repeat with every request. */
final class WarningLog {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(5);

  private final Logger logger;
  private long nextWarningNanos = System.nanoTime();

  WarningLog(Class<?> source) {
    logger = LoggerFactory.getLogger(source);
  }

  void logWarning(String format, Object... arguments) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + INTERVAL_NANOS;
      logger.warn(format, arguments);
    }
  }
}
