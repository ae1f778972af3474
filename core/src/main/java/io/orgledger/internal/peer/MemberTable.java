package io.orgledger.internal.peer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.TargetPeriod;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that this replica knows about logs. The {@link View} is a delayed copy of it.
 *
 * <p>While a replica serves, the table has only its {@link LogIds primary log}. A secondary log
 * gets an entry once it or its primary log has ended or is unreadable. From then on it is a member
 * like any other, which is monitored until it is sealed.
 */
public final class MemberTable {
  /** About 10 hours of retirements at the reference load. */
  private static final int MAX_RETIRED_COUNT = 4096;

  /** Disregards the sign, so that replicas with several engines are spread over the whole ring. */
  private static final Comparator<Long> RING_ORDER =
      (left, right) -> Long.compareUnsigned(Long.rotateLeft(left, 1), Long.rotateLeft(right, 1));

  /** Where a fact came from. */
  public enum Source {
    /** This replica's own action, or a root that it read. */
    LOCAL,
    PEER,
    /** Replaces PEER for a change of only the member's load class, which may spread slowly. */
    PEER_LOAD_CLASS,
    /** The peer's table from which a new log learns the states of the listed members. */
    FIRST_TABLE,
    /** A member object, which proves that the log exists and says nothing about its state. */
    LISTING
  }

  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final Map<Long, Member> retiredMembers = new LinkedHashMap<>();
  private final NavigableMap<Long, Member> ring = new TreeMap<>(RING_ORDER);
  private final List<BiConsumer<Member, Source>> listeners = new ArrayList<>();
  private final LongSupplier wallMillis;
  private long digest;

  public MemberTable(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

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

  /** Returns the log that stands for {@code logId}: its primary log, until either has ended. */
  public long resolveLogId(long logId) {
    long primaryId = LogIds.getPrimaryId(logId);
    Member primary = findMember(primaryId);
    return findMember(logId) == null && (primary == null || primary.isLive()) ? primaryId : logId;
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
   * Returns a value that is equal in two tables whose {@link #getMembers} have equal states,
   * weights and hot keys.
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
    long primaryId = LogIds.getPrimaryId(fact.logId());
    if (fact.isPrimary()) {
      mergeEntry(fact, source);
    } else if (source != Source.LISTING || !isLive(primaryId)) {
      Member primary = findMember(primaryId);
      Member identity =
          fact.name().isEmpty() && primary != null ? primary.withLogId(fact.logId()) : fact;
      mergeEntry(identity.withState(Member.State.LEAVING).merge(fact), source);
    }
  }

  /** Gives the secondary logs of {@code logId} entries of their own. */
  public void addSecondaryLogs(long logId, Source source) {
    for (long secondaryId : LogIds.listSecondaryIds(logId)) {
      merge(new Member(secondaryId, "", 0, "", Member.State.LEAVING), source);
    }
  }

  private void mergeEntry(Member fact, Source source) {
    long logId = fact.logId();
    Member known = findMember(logId);
    Member merged = fact;
    if (known != null) {
      Member identity = known.name().isEmpty() ? fact : known;
      merged = identity.merge(known).merge(fact);
      boolean isChanged = !merged.equals(known);
      merged = merged.withTargetPeriod(known.targetPeriod().merge(fact.targetPeriod()));
      if (!isChanged) {
        // A listing lacks the target period. Listeners get it with the member's next state.
        members.replace(logId, merged);
        ring.replace(logId, merged);
        return;
      }
      digest ^= hashState(known);
    }
    merged = completeTargetPeriod(merged, known, source);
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
    if (known != null && known.isLive() && !merged.isLive()) {
      addSecondaryLogs(logId, source);
    }
    boolean isLoadClassChange =
        source == Source.PEER && known != null && differsOnlyInLoadClass(merged, known);
    for (BiConsumer<Member, Source> listener : listeners) {
      listener.accept(merged, isLoadClassChange ? Source.PEER_LOAD_CLASS : source);
    }
  }

  /** See {@link Source#PEER_LOAD_CLASS}. */
  public static boolean differsOnlyInLoadClass(Member member, Member known) {
    return member.withAdvertisement(known.advertisement()).equals(known)
        && member.advertisement().hasSamePlacement(known.advertisement())
        && member.advertisement().hotKeys().equals(known.advertisement().hotKeys());
  }

  /**
   * Adds the time of a transition that this replica has caused, and the end of the predecessor,
   * which a new log cannot know itself. Gossip spreads both with the member's states.
   */
  private Member completeTargetPeriod(Member member, @Nullable Member known, Source source) {
    TargetPeriod period = member.targetPeriod();
    if (period.startMillis() == 0) {
      return member;
    }
    long transitionMillis = source == Source.LOCAL && known != null ? wallMillis.getAsLong() : 0;
    boolean wasStandby = known != null && known.state() == Member.State.STANDBY;
    boolean hasEnded = member.state().compareTo(Member.State.DRAINING) >= 0;
    return member.withTargetPeriod(
        period.merge(
            new TargetPeriod(
                hasEnded ? 0 : findPredecessorEndMillis(member),
                wasStandby && !hasEnded ? transitionMillis : 0,
                hasEnded && period.endMillis() == 0 ? transitionMillis : 0)));
  }

  private long findPredecessorEndMillis(Member member) {
    return Stream.concat(members.values().stream(), retiredMembers.values().stream())
        .filter(
            other ->
                other.generation() == member.generation() - 1 && other.name().equals(member.name()))
        .mapToLong(other -> other.targetPeriod().endMillis())
        .max()
        .orElse(0);
  }

  /**
   * Omits the load class, whose slow spread would cause an exchange of whole tables each second.
   */
  private static long hashState(Member member) {
    return member.state() == Member.State.RETIRED
        ? 0
        : Hashing.xxh3_64()
            .hashLongLongToLong(
                member.logId(),
                member.state().name().hashCode() + member.advertisement().hashRouting());
  }
}
