package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.PING_INTERVAL_TICKS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a fenced replica back until each of its peers answers, or the store shows that it is not
 * running. A replica that rejoined earlier would attract keys that nobody can forward to it. A
 * silent peer whose root cannot be read does not hold it back.
 */
final class RejoinPolicy {

  private final Scheduler scheduler;
  private final TickClock clock;
  private final MemberTable table;

  private final Overlay overlay;
  private final PeerLinks links;
  private final LogSealer sealer;
  private final MemberDirectory directory;
  private final HeartbeatRequest challenge;
  private final long winnerLogId;
  private final long earliestTick;
  private final long ackCountAtFence;

  /** The logs with a root read that has timed out, and that the store client still retries. */
  private final Set<Long> timedOutLogIds = new HashSet<>();

  private boolean checkInProgress;
  private boolean othersAreDead;
  private boolean othersAreAlive;
  private boolean reached;

  /**
   * Creates the gate of one fence.
   *
   * @param winnerLogId the member that this replica yielded to in a partition, or 0
   */
  RejoinPolicy(
      Scheduler scheduler,
      TickClock clock,
      MemberTable table,
      Overlay overlay,
      PeerLinks links,
      LogSealer sealer,
      MemberDirectory directory,
      HeartbeatRequest challenge,
      long winnerLogId,
      long backoffTicks) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.table = table;

    this.overlay = overlay;
    this.links = links;
    this.sealer = sealer;
    this.directory = directory;
    this.challenge = challenge;
    this.winnerLogId = winnerLogId;
    othersAreAlive = winnerLogId != 0;
    earliestTick = clock.getTick() + backoffTicks;
    ackCountAtFence = links.getAckCount();
  }

  /** Returns whether the members that this replica would forward to run, and do not answer it. */
  boolean isCutOff() {
    return othersAreAlive && !reached;
  }

  /** Runs once per tick. Returns whether the replica may rejoin now. */
  boolean pollReadiness() {
    // These pings keep the table current, and find the members that can relay.
    for (Member peer : overlay.getPeers()) {
      links.monitor(links.getLink(peer), PING_INTERVAL_TICKS, /* isNeighbor= */ false);
    }
    reached = false;
    for (Member member : selectTargets()) {
      Link link = links.getLink(member);
      links.monitor(link, PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      reached |=
          link.lastAckNumber > ackCountAtFence
              && clock.getTicksSince(link.lastAckTick) <= PeerLinks.RECENT_ACK_TICKS;
    }

    if (clock.getTick() < earliestTick) {
      return false;
    }
    if (othersAreDead) {
      // A fault may delay the join until this result is out of date.
      othersAreDead = false;
      checkInProgress = false;
      return true;
    }
    if (reached && selectUnreachedMembers().isEmpty()) {
      return true;
    }
    if (!checkInProgress) {
      checkInProgress = true;
      directory.listMembers(
          () -> readBaselines(selectUnreachedMembers().iterator(), new ArrayList<>()));
    }
    return false;
  }

  private List<Member> selectTargets() {
    Member winner = table.findMember(winnerLogId);
    return winner != null && winner.isLive() ? List.of(winner) : overlay.getPeers();
  }

  /** A member that no path reaches would seal the next log, or win a partition against it. */
  private List<Member> selectUnreachedMembers() {
    return Stream.concat(selectTargets().stream(), overlay.getPeers().stream())
        .distinct()
        .filter(
            member -> {
              Link link = links.getLink(member);
              return link.lastAckNumber <= ackCountAtFence
                  || link.refused
                  || link.getSilentTicks(clock.getTick()) >= clock.sealWaitTicks;
            })
        .toList();
  }

  /** Runs exactly one of {@code onTimeout} and {@code onStatus}. */
  private void readRootWithTimeout(
      long logId,
      LogSealer.@Nullable Open previous,
      Runnable onTimeout,
      Consumer<LogSealer.RootStatus> onStatus) {
    if (timedOutLogIds.contains(logId)) {
      onTimeout.run();
      return;
    }
    AtomicBoolean isDone = new AtomicBoolean();
    scheduler.schedule(
        challenge.getRootReadTimeoutTicks() * clock.tickNanos,
        () -> {
          if (!isDone.get()) {
            timedOutLogIds.add(logId);
            onTimeout.run();
          }
        });
    sealer.readRoot(
        logId,
        previous,
        status -> {
          isDone.set(true);
          if (!timedOutLogIds.remove(logId)) {
            onStatus.accept(status);
          }
        });
  }

  private void readBaselines(Iterator<Member> targets, List<LogSealer.Open> baselines) {
    if (targets.hasNext()) {
      readRootWithTimeout(
          targets.next().logId(),
          null,
          () -> readBaselines(targets, baselines),
          status -> {
            if (status instanceof LogSealer.Ended) {
              // The table has changed, so the targets are chosen again.
              readBaselines(selectUnreachedMembers().iterator(), new ArrayList<>());
              return;
            }
            if (status instanceof LogSealer.Open open) {
              baselines.add(open);
            }
            readBaselines(targets, baselines);
          });
    } else if (baselines.isEmpty()) {
      othersAreDead = true;
    } else {
      challenge.issueChallenge(
          () ->
              scheduler.schedule(
                  challenge.getAnswerTicks() * clock.tickNanos,
                  () -> compareBaselines(baselines.iterator())));
    }
  }

  private void compareBaselines(Iterator<LogSealer.Open> baselines) {
    if (!baselines.hasNext()) {
      othersAreDead = true;
      return;
    }
    LogSealer.Open baseline = baselines.next();
    readRootWithTimeout(
        baseline.root().getLogId(),
        baseline,
        () -> compareBaselines(baselines),
        status -> {
          if (status.equals(baseline)) {
            compareBaselines(baselines);
          } else {
            othersAreAlive = true;
            checkInProgress = false;
          }
        });
  }
}
