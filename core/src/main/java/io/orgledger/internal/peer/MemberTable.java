package io.orgledger.internal.peer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Everything that this replica knows about logs. The {@link View} is a delayed copy of it. */
public final class MemberTable {
  /** About 10 hours of retirements at the reference load. */
  private static final int MAX_RETIRED_COUNT = 4096;

  /** Where a fact came from. */
  public enum Source {
    /** This replica's own action, or a root that it read. */
    LOCAL,
    PEER,
    /** The peer's table from which a new log learns the states of the listed members. */
    FIRST_TABLE,
    /** A member object, which proves that the log exists and says nothing about its state. */
    LISTING
  }

  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final Map<Long, Member> retiredMembers = new LinkedHashMap<>();
  private final NavigableMap<Long, Member> ring = new TreeMap<>();
  private final List<BiConsumer<Member, Source>> listeners = new ArrayList<>();
  private long digest;

  public void addListener(BiConsumer<Member, Source> listener) {
    listeners.add(listener);
  }

  public @Nullable Member findMember(long logId) {
    Member member = members.get(logId);
    return member != null ? member : retiredMembers.get(logId);
  }

  public boolean isLive(long logId) {
    return ring.containsKey(logId);
  }

  /** Returns the members that are not retired. */
  public Collection<Member> getMembers() {
    return members.values();
  }

  /** Returns the live members by log id. */
  public NavigableMap<Long, Member> getRing() {
    return ring;
  }

  /**
   * Returns a value that is equal in two tables whose {@link #getMembers} have equal states and
   * revisions.
   */
  public long getDigest() {
    return digest;
  }

  /** Advances the state of {@code logId}; an unknown log gets an empty name and address. */
  public void advanceState(long logId, Member.State state) {
    merge(new Member(logId, "", 0, "", state), Source.LOCAL);
  }

  /** Keeps the later state and advertisement, and the identity of whichever record has one. */
  public void merge(Member fact, Source source) {
    long logId = fact.logId();
    Member known = findMember(logId);
    Member merged = fact;
    if (known != null) {
      Member identity = known.name().isEmpty() ? fact : known;
      merged = identity.merge(known).merge(fact);
      boolean isChanged = !merged.equals(known);
      merged = merged.withStartMillis(Math.max(known.startMillis(), fact.startMillis()));
      if (!isChanged) {
        // A listing lacks the start time. Listeners get it with the member's next state.
        members.replace(logId, merged);
        ring.replace(logId, merged);
        return;
      }
      digest ^= hashState(known);
    }
    digest ^= hashState(merged);
    if (merged.isLive()) {
      ring.put(logId, merged);
    } else {
      ring.remove(logId);
    }
    if (merged.state() == Member.State.RETIRED) {
      members.remove(logId);
      retiredMembers.put(logId, merged);
      if (retiredMembers.size() > MAX_RETIRED_COUNT) {
        retiredMembers.remove(retiredMembers.keySet().iterator().next());
      }
    } else {
      members.put(logId, merged);
    }
    for (BiConsumer<Member, Source> listener : listeners) {
      listener.accept(merged, source);
    }
  }

  private static long hashState(Member member) {
    return member.state() == Member.State.RETIRED
        ? 0
        : Hashing.xxh3_64()
            .hashLongLongToLong(
                member.logId(),
                member.state().name().hashCode()
                    + ((long) member.advertisement().revision() << Integer.SIZE));
  }
}
