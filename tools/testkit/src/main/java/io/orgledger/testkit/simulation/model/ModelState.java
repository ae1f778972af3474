package io.orgledger.testkit.simulation.model;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reference semantics of {@link Action} on a plain map of numbers. Immutable. */
final class ModelState {
  static final ModelState EMPTY = new ModelState(new TreeMap<>());
  static final String BALANCE = "balance";
  static final String ENTRY_PREFIX = "entry/";
  static final String OUTBOX_PREFIX = "outbox/";
  static final String TIMER_PREFIX = "timer/";

  private final NavigableMap<String, Long> values;

  ModelState(NavigableMap<String, Long> values) {
    this.values = values;
  }

  /** Returns the next state, or null if {@code action} is not allowed in this one. */
  @Nullable ModelState apply(Action action) {
    NavigableMap<String, Long> next = new TreeMap<>(values);
    boolean allowed = true;
    switch (action.kind()) {
      case PUT -> next.put(ENTRY_PREFIX + action.index(), hashValue(action.createValue()));
      case DELETE -> next.remove(ENTRY_PREFIX + action.index());
      case ADD -> allowed = next.merge(BALANCE, (long) action.amount(), Long::sum) >= 0;
      case ERASE -> next.clear();
      case SET_TIMER -> next.put(TIMER_PREFIX + action.index(), action.id());
      case CANCEL_TIMER -> next.remove(TIMER_PREFIX + action.index());
      case ENQUEUE -> next.put(OUTBOX_PREFIX + action.id(), action.id());
      case FIRE_TIMER -> allowed = next.remove(TIMER_PREFIX + action.index(), action.id());
      case COMPLETE_DELIVERY -> allowed = next.remove(OUTBOX_PREFIX + action.id(), action.id());
    }
    return allowed ? new ModelState(next) : null;
  }

  boolean hasPendingJobs() {
    // Outbox entries and timers sort after all other names.
    return values.ceilingKey(OUTBOX_PREFIX) != null;
  }

  long computeChecksum() {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    values.forEach((name, value) -> stream.putString(name).putLong(value));
    return stream.getAsLong() | 1;
  }

  static long hashValue(byte[] value) {
    return Hashing.komihash5_0().hashBytesToLong(value);
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
