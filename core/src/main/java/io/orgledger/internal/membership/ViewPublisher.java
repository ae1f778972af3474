package io.orgledger.internal.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Throttle;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies changes of the member table into the view: first-hand facts at once, others batched. */
final class ViewPublisher {
  /** Each new view makes the engine recompute the placement of its keys. */
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final long LOAD_CLASS_BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long RETIRED_RETENTION_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final LocalMember localMember;
  private final MemberTable table;
  private final MembershipSettings settings;
  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final List<Member> batch = new ArrayList<>();
  private final Throttle batchThrottle;
  private final Throttle loadClassThrottle;
  private final Throttle notificationThrottle;
  private @Nullable View view;

  ViewPublisher(
      Scheduler scheduler,
      LocalMember localMember,
      MemberTable table,
      MembershipSettings settings,
      Runnable onViewChanged) {
    this.scheduler = scheduler;
    this.localMember = localMember;
    this.table = table;
    this.settings = settings;
    batchThrottle = new Throttle(scheduler, BATCH_INTERVAL_NANOS, this::publishBatch);
    loadClassThrottle =
        new Throttle(scheduler, LOAD_CLASS_BATCH_INTERVAL_NANOS, this::publishBatch);
    notificationThrottle = new Throttle(scheduler, 0, onViewChanged);
    table.addListener(this::onMemberChanged);
  }

  View getView() {
    if (view == null) {
      view = new View(members.values());
    }
    return view;
  }

  /** Advances the member of {@code logId} to {@code state}, and publishes and returns it. */
  Member recordState(long logId, Member.State state) {
    table.advanceState(logId, state);
    Member member = requireNonNull(table.findMember(logId));
    publish(member);
    return member;
  }

  /** Puts {@code member} into the view now, unless the view has a later state. */
  void publish(Member member) {
    Member published = members.get(member.logId());
    if (member.equals(published) || (published != null && published.isLaterThan(member))) {
      return;
    }
    members.put(member.logId(), member);
    invalidateView();
    for (long secondaryId : LogIds.listSecondaryIds(member.logId())) {
      Member secondary = table.findMember(secondaryId);
      if (secondary != null && !member.isLive() && secondary.state() != Member.State.RETIRED) {
        publish(secondary);
      }
    }
    if (member.state() == Member.State.RETIRED) {
      scheduler.schedule(
          RETIRED_RETENTION_NANOS + settings.maxViewDelayNanos(),
          () -> {
            members.remove(member.logId());
            invalidateView();
          });
    }
  }

  /**
   * Like {@link #publish}, but leaves a new load class to its batch. When a large fleet's load
   * rises, the messages of each member would otherwise cause one more view on every replica.
   */
  void publishUnlessOnlyLoadClass(Member member) {
    Member published = members.get(member.logId());
    if (published == null
        || !(member.equals(published) || MemberTable.differsOnlyInLoadClass(member, published))) {
      publish(member);
    }
  }

  private void onMemberChanged(Member member, MemberTable.Source source) {
    long maxDelayNanos = settings.maxViewDelayNanos();
    if (source == MemberTable.Source.PEER_LOAD_CLASS) {
      batch.add(member);
      loadClassThrottle.requestRun();
    } else if (source != MemberTable.Source.PEER
        || member.logId() == localMember.getMember().logId()) {
      publish(member);
    } else if (maxDelayNanos > 0) {
      scheduler.schedule(scheduler.getRandom().nextLong(maxDelayNanos), () -> addToBatch(member));
    } else {
      addToBatch(member);
    }
  }

  private void addToBatch(Member member) {
    batch.add(member);
    batchThrottle.requestRun();
  }

  private void publishBatch() {
    batch.forEach(this::publish);
    batch.clear();
  }

  private void invalidateView() {
    view = null;
    notificationThrottle.requestRun();
  }
}
