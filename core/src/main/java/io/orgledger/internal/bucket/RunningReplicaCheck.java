package io.orgledger.internal.bucket;

import com.google.protobuf.ByteString;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out through the store whether any of some members runs. A paused one looks dead, so this
 * protects availability only.
 */
final class RunningReplicaCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplicaCheck.class);

  /** A replica polls for challenges at this interval. */
  private static final long CHALLENGE_INTERVAL_MILLIS = 1000;

  private static final int UNANSWERED_CHALLENGE_COUNT = 5;

  /** A replica with a commit interval of under 500 ms advances its root within this many. */
  private static final int COMMIT_CHALLENGE_COUNT = 2;

  private final BlockingShard store;
  private final List<Member> members;
  private final Function<String, RuntimeException> refusal;

  RunningReplicaCheck(
      BlockingShard store, List<Member> members, Function<String, RuntimeException> refusal) {
    this.store = store;
    this.members = members;
    this.refusal = refusal;
  }

  /**
   * Throws the result of {@code refusal} for the description of a running member, if there is one.
   */
  void checkNoReplicaRuns() {
    Map<Member, Long> sequences = readSequences();
    Set<Member> advancedMembers = new HashSet<>();
    int unansweredCount = 0;
    long absentLogId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    String challengeEtag = null;
    while (!sequences.isEmpty() && unansweredCount++ < UNANSWERED_CHALLENGE_COUNT) {
      challengeEtag =
          issueChallenge(unansweredCount > COMMIT_CHALLENGE_COUNT ? absentLogId : 0, challengeEtag);
      Map<Member, Long> previousSequences = sequences;
      sequences = readSequences();
      Set<String> runningNames = new TreeSet<>();
      for (Member member : sequences.keySet()) {
        if (!sequences.get(member).equals(previousSequences.get(member))) {
          unansweredCount = 0;
          // The last put of a killed process can land late, so only a second advance is proof.
          if (!advancedMembers.add(member)) {
            runningNames.add(member.name() + " at " + member.address());
          }
        }
      }
      if (!runningNames.isEmpty()) {
        throw refusal.apply(runningNames.iterator().next());
      }
    }
  }

  /**
   * Puts a challenge, waits for one poll, and fails if a replica has put a challenge of its own.
   *
   * <p>The commit that answers a challenge waits for the replica's commit interval, which has no
   * limit. But a replica monitors a live challenger, and challenges a silent one without a commit.
   *
   * @param absentLogId the log id of a challenger that does not exist; 0 asks only for a commit
   * @param previousEtag the result of the previous call; null for the first
   */
  private @Nullable String issueChallenge(long absentLogId, @Nullable String previousEtag) {
    // No key is placed on a draining member, and a sealed one is ignored.
    MemberRecord.State state =
        absentLogId == 0 ? MemberRecord.State.SEALED : MemberRecord.State.DRAINING;
    Challenge challenge =
        Challenge.newBuilder()
            .setChallenger(MemberRecord.newBuilder().setLogId(absentLogId).setState(state))
            .setNonce(new SecureRandom().nextLong())
            .build();
    store.putObject(
        ObjectNames.CHALLENGE,
        ObjectFormat.CHALLENGE.encodeInFormat1(challenge),
        previousEtag == null ? PutCondition.NONE : PutCondition.replacing(previousEtag));
    try {
      Thread.sleep(CHALLENGE_INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Futures.newFailure("interrupted during the upgrade of " + store);
    }
    if (!(store.getObject(ObjectNames.CHALLENGE) instanceof Found found)) {
      return null;
    }
    checkChallenger(found.body());
    return found.etag();
  }

  private void checkChallenger(ByteString body) {
    try {
      MemberRecord challenger =
          ObjectFormat.CHALLENGE
              .decode(ObjectNames.CHALLENGE, body, Challenge.parser())
              .getChallenger();
      if (members.stream().anyMatch(member -> member.logId() == challenger.getLogId())) {
        throw refusal.apply(challenger.getName() + " at " + challenger.getAddress());
      }
    } catch (CorruptObjectException e) {
      LOG.warn("the format upgrade replaces a damaged challenge: {}", e.getMessage());
    }
  }

  /** Returns the sequence number of each member whose log is open. */
  private Map<Member, Long> readSequences() {
    Map<Member, Long> sequences = new ConcurrentHashMap<>();
    BlockingShard.runForEach(
        members,
        member -> {
          try {
            Root root =
                store.getObject(ObjectNames.getRootName(member.logId())) instanceof Found found
                    ? ObjectFormat.decodeRoot(member.logId(), found.body())
                    : StoredRoot.ofAbsent(member.logId()).root();
            if (root.getState() == LogState.LOG_STATE_OPEN) {
              sequences.put(member, root.getSequence());
            }
          } catch (CorruptObjectException e) {
            // Its replica cannot use a damaged root either.
            LOG.warn("the upgrade skips a damaged object: {}", e.getMessage());
          }
        });
    return sequences;
  }
}
