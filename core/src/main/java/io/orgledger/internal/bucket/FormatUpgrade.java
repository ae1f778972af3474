package io.orgledger.internal.bucket;

import com.google.protobuf.ByteString;
import io.orgledger.internal.bucket.BlockingShard.StoredRecord;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.SwapResult;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a bucket from format 1 to format 2. No data is rewritten; the upgrade only makes sure that
 * no replica of format 1 runs afterwards.
 *
 * <ol>
 *   <li>It refuses if such a replica answers liveness challenges. This protects availability only.
 *   <li>It rewrites {@code cluster} with {@code upgrade_pending}, which stops new processes.
 *   <li>It rewrites the generation objects, which stops a paused replica from rejoining, and seals
 *       the open logs, which stops it from committing.
 *   <li>It clears {@code upgrade_pending}.
 * </ol>
 *
 * <p>Each step changes only objects of format 1, by compare-and-swap. Several processes can
 * therefore run it at once, and any process finishes it after a crash.
 */
final class FormatUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrade.class);
  private static final int THREAD_COUNT = 32;

  /** A replica polls for challenges at this interval. */
  private static final long CHALLENGE_INTERVAL_MILLIS = 1000;

  private static final int UNANSWERED_CHALLENGE_COUNT = 5;

  /** A replica with a commit interval of under 500 ms advances its root within this many. */
  private static final int COMMIT_CHALLENGE_COUNT = 2;

  private static final long SEAL_TIMEOUT_SECONDS = 30;

  private final EventLoop loop;
  private final ObjectStore objects;
  private final BlockingShard store;

  /** A step for one listed object. */
  private interface ObjectTask {
    void run(String objectName) throws CorruptObjectException;
  }

  /** Creates the upgrade of {@code objects}, which spans all shards. */
  FormatUpgrade(EventLoop loop, ObjectStore objects, String description) {
    this.loop = loop;
    this.objects = objects;
    store = new BlockingShard(objects, description);
  }

  /** Returns the {@code cluster} object once it has the current format and no pending upgrade. */
  StoredRecord run(StoredRecord initial) {
    StoredRecord stored = initial;
    if (stored.formatVersion() < ObjectFormat.FORMAT_VERSION) {
      checkNoReplicaRuns();
      stored =
          store.swapRecord(
              stored.record().toBuilder().clearPeerSecret().setUpgradePending(true).build(),
              stored.etag());
    }
    while (stored.record().getUpgradePending()) {
      runForEachObject(ObjectNames.GENERATION_PREFIX, this::rewriteGeneration);
      runForEachObject(ObjectNames.MEMBER_PREFIX, this::sealLog);
      stored =
          store.swapRecord(
              stored.record().toBuilder().clearUpgradePending().build(), stored.etag());
      LOG.info("upgraded {} to storage format {}", store, ObjectFormat.FORMAT_VERSION);
    }
    return stored;
  }

  private void checkNoReplicaRuns() {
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
        throw createRefusal(runningNames.iterator().next());
      }
    }
  }

  private RuntimeException createRefusal(String runningReplica) {
    return Futures.newFailure(
        "cannot upgrade "
            + store
            + " from storage format 1 to 2 while replicas of the earlier release are running,"
            + " such as "
            + runningReplica
            + ": stop all of them first");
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
      // The challenge of a concurrent upgrade has no name.
      if (ObjectFormat.isFormat1(body) && !challenger.getName().isEmpty()) {
        throw createRefusal(challenger.getName() + " at " + challenger.getAddress());
      }
    } catch (CorruptObjectException e) {
      LOG.warn("the format upgrade replaces a damaged challenge: {}", e.getMessage());
    }
  }

  /** Returns the sequence number of each open log of format 1. */
  private Map<Member, Long> readSequences() {
    Map<Member, Long> sequences = new ConcurrentHashMap<>();
    runForEachObject(
        ObjectNames.MEMBER_PREFIX,
        name -> {
          StoredRoot open = findOpenRoot(name);
          if (open != null) {
            sequences.put(MemberCodec.parseObjectName(name), open.root().getSequence());
          }
        });
    return sequences;
  }

  /** Returns the member's root if its log is open and has format 1. */
  private @Nullable StoredRoot findOpenRoot(String memberName) throws CorruptObjectException {
    long logId = MemberCodec.parseObjectName(memberName).logId();
    if (!(store.getObject(ObjectNames.getRootName(logId)) instanceof Found found)) {
      return findInFormat1(memberName) == null ? null : StoredRoot.ofAbsent(logId);
    }
    Root root = ObjectFormat.decodeRoot(logId, found.body());
    return ObjectFormat.isFormat1(found.body()) && root.getState() == LogState.LOG_STATE_OPEN
        ? new StoredRoot(root, found.etag())
        : null;
  }

  private void sealLog(String memberName) throws CorruptObjectException {
    for (StoredRoot open = findOpenRoot(memberName);
        open != null;
        open = findOpenRoot(memberName)) {
      sealRoot(open);
    }
  }

  private void sealRoot(StoredRoot open) {
    CompletableFuture<SwapResult> swapped = new CompletableFuture<>();
    var register = new RootRegister(new StoreClient(objects, loop, () -> !swapped.isDone()));
    loop.execute(() -> register.sealRoot(open, List.of(), "format upgrade", 0, swapped::complete));
    Futures.awaitResult(
        swapped.orTimeout(SEAL_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        "seal log " + ObjectNames.formatLogId(open.root().getLogId()) + " in " + store);
  }

  private void rewriteGeneration(String name) throws CorruptObjectException {
    for (Found found = findInFormat1(name); found != null; found = findInFormat1(name)) {
      ByteString body =
          ObjectFormat.GENERATION.encode(
              ObjectFormat.GENERATION.decode(name, found.body(), MemberRecord.parser()));
      store.putObject(name, body, PutCondition.replacing(found.etag()));
    }
  }

  private @Nullable Found findInFormat1(String name) {
    return store.getObject(name) instanceof Found found && ObjectFormat.isFormat1(found.body())
        ? found
        : null;
  }

  private void runForEachObject(String prefix, ObjectTask task) {
    List<String> names = store.listNames(prefix);
    Futures.runConcurrently(
        0,
        Math.min(THREAD_COUNT, names.size()),
        threadIndex -> {
          for (int index = threadIndex; index < names.size(); index += THREAD_COUNT) {
            try {
              task.run(names.get(index));
            } catch (CorruptObjectException e) {
              // Its replica cannot use a damaged object either, and the other keys must not wait.
              LOG.warn("the format upgrade skips a damaged object: {}", e.getMessage());
            }
          }
        });
  }
}
