package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning every few seconds, for faults that repeat with every request. */
public final class WarningLog {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(5);

  private final Logger logger;
  private long nextWarningNanos = System.nanoTime();

  public WarningLog(Class<?> source) {
    logger = LoggerFactory.getLogger(source);
  }

  public synchronized void logWarning(String format, Object... arguments) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + INTERVAL_NANOS;
      logger.warn(format, arguments);
    }
  }
}
