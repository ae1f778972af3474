package io.orgledger.internal.key;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;

/** Selects the keys to checkpoint or unload when a total size exceeds its limit. */
final class EvictionSelector {
  /** A selection frees this fraction of the limit more than the excess. */
  static final double HEADROOM_FRACTION = 0.03;

  private record Candidate(HeldKey key, long rank) implements Comparable<Candidate> {
    @Override
    public int compareTo(Candidate other) {
      return Long.compare(rank, other.rank);
    }
  }

  private EvictionSelector() {}

  /** Returns the keys of lowest {@code rank} whose sizes bring {@code total} below the limit. */
  static List<HeldKey> selectKeys(
      Collection<HeldKey> keys,
      long total,
      long limit,
      ToLongFunction<HeldKey> size,
      ToLongFunction<HeldKey> rank) {
    if (total <= limit) {
      return List.of();
    }
    List<Candidate> candidates = new ArrayList<>();
    for (HeldKey held : keys) {
      if (size.applyAsLong(held) > 0) {
        candidates.add(new Candidate(held, rank.applyAsLong(held)));
      }
    }
    // Few keys are selected, so sorting all of them would be wasted.
    PriorityQueue<Candidate> heap = new PriorityQueue<>(candidates);
    List<HeldKey> selected = new ArrayList<>();
    long excess = total - (long) (limit * (1 - HEADROOM_FRACTION));
    while (excess > 0 && !heap.isEmpty()) {
      HeldKey held = heap.remove().key();
      selected.add(held);
      excess -= size.applyAsLong(held);
    }
    return selected;
  }
}
