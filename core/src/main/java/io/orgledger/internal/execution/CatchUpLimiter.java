package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.Command;
import io.orgledger.internal.base.Scheduler;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Implements {@link Command#withCatchUpLimit}. It uses monotonic time and stores nothing, so it
 * changes neither the order of a key's timers nor their times after a step of the wall clock.
 */
final class CatchUpLimiter {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final LongSupplier storeClock;
  private final Set<String> commandNames = new HashSet<>();

  /** The times of the firings of the last interval, oldest first. */
  private final Map<TimerId, Long> firingNanos = new LinkedHashMap<>();

  private record TimerId(String key, String id) {}

  CatchUpLimiter(Scheduler scheduler, LongSupplier storeClock, List<Command<?, ?>> commands) {
    this.scheduler = scheduler;
    this.storeClock = storeClock;
    for (Command<?, ?> command : commands) {
      if (command.hasCatchUpLimit()) {
        commandNames.add(command.getName());
        commandNames.addAll(command.getAliases());
      }
    }
  }

  /** A timer that is due by the store's clock too is not early, and needs no limit. */
  boolean allowsFiring(String key, String id, long dueMillis) {
    long nowNanos = scheduler.getNanos();
    Iterator<Long> times = firingNanos.values().iterator();
    while (times.hasNext() && nowNanos - times.next() >= INTERVAL_NANOS) {
      times.remove();
    }
    return dueMillis <= storeClock.getAsLong() || !firingNanos.containsKey(new TimerId(key, id));
  }

  void recordFiring(String key, String id, String commandName) {
    if (commandNames.contains(commandName)) {
      firingNanos.put(new TimerId(key, id), scheduler.getNanos());
    }
  }
}
