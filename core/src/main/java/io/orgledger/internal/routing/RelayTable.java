package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hot keys of the view, and the pacing of their forwards on each link. */
final class RelayTable {
  /** Each link to the holder sends a packet at most this often, times the number of such links. */
  private static final long PACING_NANOS_PER_LINK = MICROSECONDS.toNanos(2500);

  private static final long MAX_PACING_NANOS = MILLISECONDS.toNanos(20);

  private final Membership membership;
  private final Map<Long, Entry> entriesByKeyHash = new HashMap<>();

  private View view = View.EMPTY;

  /** One hot key. */
  static final class Entry {
    private long pacingNanos;

    /** Returns the minimum time between two packets with this key's forwards on one link. */
    long getPacingNanos() {
      return pacingNanos;
    }
  }

  RelayTable(Membership membership) {
    this.membership = membership;
  }

  void onViewChanged() {
    view = membership.getView();
    entriesByKeyHash.clear();
    // A former holder's advertisement covers the time until the new holder has measured the key.
    for (Member member : view.getMembers()) {
      for (HotKey key : member.advertisement().hotKeys()) {
        if (member.state() != Member.State.RETIRED) {
          Entry entry = entriesByKeyHash.computeIfAbsent(key.keyHash(), unused -> new Entry());
          int linkCount = view.getCandidates().size() - 1;
          entry.pacingNanos = Math.min(MAX_PACING_NANOS, linkCount * PACING_NANOS_PER_LINK);
        }
      }
    }
  }

  /** Returns null unless the key is hot. */
  @Nullable Entry findHotKey(long keyHash) {
    return entriesByKeyHash.isEmpty() ? null : entriesByKeyHash.get(keyHash);
  }
}
