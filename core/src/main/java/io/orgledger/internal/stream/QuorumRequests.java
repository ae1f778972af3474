package io.orgledger.internal.stream;

import static io.orgledger.internal.store.ZonalSets.BUCKET_COUNT;
import static io.orgledger.internal.store.ZonalSets.QUORUM_SIZE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.internal.stream.SlotSource.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the requests of one scan to the three zonal buckets of a root's attachment, and decides
 * which answers count (rule 28).
 *
 * <p>A request needs two answers that count, or one if the stream has only two buckets. It also
 * waits for the third answer, unless that bucket has once been late, since a rollback that keeps
 * the marker shows only in the other two buckets (journal/decisions/commit/zonal-quorum.md).
 */
final class QuorumRequests {
  /** The time for which a working bucket may lag behind the other two. */
  static final long GRACE_NANOS = MILLISECONDS.toNanos(500);

  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumRequests.class);

  /** The answers that arrive within this time share a marker read. */
  private static final long MARKER_BATCH_NANOS = MILLISECONDS.toNanos(1);

  private static final long REPEAT_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long INSPECTION_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Half of the timeout of a tool's read, whose error would not name the buckets. */
  private static final int MAX_INSPECTION_COUNT = 15;

  private final Root root;
  private final boolean isFence;
  private final List<BucketState> buckets = new ArrayList<>();
  private final Set<Request<?>> runningRequests = new LinkedHashSet<>();
  private @Nullable ZonalSet set;
  private @Nullable Failure failure;

  /** The client of the next or the running inspection. */
  private @Nullable StoreClient inspector;

  /** The number of buckets that include one of any two in which the stream can save a segment. */
  private final int quorumSize;

  /**
   * Below {@link #quorumSize} once an operator has accepted the loss of the writes after this root.
   */
  private int requiredCount;

  /** Sends one request to the bucket {@code index}. It reports no answer for a damaged object. */
  interface Sender<T> {
    void sendRequest(int index, StoreClient bucket, Consumer<T> onAnswer, Runnable onDamaged);
  }

  /** All answers so far, and those of them that count. */
  record Answers<T>(List<T> all, List<T> counted) {}

  private static final class BucketState {
    /** The answers that wait for a marker read that has not begun. */
    List<MarkerWaiter> waiters = new ArrayList<>();

    boolean late;
    boolean lacksMarker;
  }

  private record MarkerWaiter(StoreClient client, Consumer<Boolean> callback) {}

  QuorumRequests(Root root, boolean isFence) {
    this.root = root;
    this.isFence = isFence;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      buckets.add(new BucketState());
    }
    long omittedCount = root.getMarkerNumbersList().stream().filter(number -> number == 0).count();
    quorumSize = omittedCount == 1 ? 1 : QUORUM_SIZE;
    requiredCount = quorumSize;
  }

  boolean isLossDeclared() {
    return requiredCount < quorumSize;
  }

  private long getMarkerNumber(int index) {
    return index < root.getMarkerNumbersCount() ? root.getMarkerNumbers(index) : 0;
  }

  /** Returns how many answers that count must lack a segment to show it unsaved. */
  int getRequiredCount() {
    return requiredCount;
  }

  @Nullable Failure takeFailure() {
    Failure taken = failure;
    failure = null;
    if (taken != null) {
      // A bucket may be restored before the next attempt.
      buckets.forEach(bucket -> bucket.lacksMarker = false);
    }
    return taken;
  }

  /** Returns a client of one bucket. A request must have had a result. */
  StoreClient createBucketClient(StoreClient client, int index) {
    return client.createZonalClient(requireNonNull(set), index);
  }

  /**
   * Reports the answers as soon as they satisfy {@code isDecisive}, or once they are complete and
   * satisfy {@code isSufficient}; otherwise it repeats the request. Reports null after a failure.
   */
  <T> void sendRequest(
      StoreClient client,
      Sender<T> sender,
      Predicate<Answers<T>> isDecisive,
      Predicate<Answers<T>> isSufficient,
      Consumer<@Nullable Answers<T>> callback) {
    if (failure != null) {
      callback.accept(null);
      return;
    }
    var request = new Request<>(client, sender, isDecisive, isSufficient, callback);
    runningRequests.add(request);
    scheduleInspection(client);
    ZonalSet givenSet = client.getZonalSet();
    if (set == null && givenSet != null && ZonalSets.computeId(givenSet) == getSetId()) {
      set = givenSet;
    }
    if (set != null) {
      request.startAttempt();
    } else {
      readSet(client, request::startAttempt);
    }
  }

  private long getSetId() {
    return root.getAttachment().getZonalSetId();
  }

  private void readSet(StoreClient client, Runnable onRead) {
    ZonalSets.readSet(
        client,
        getSetId(),
        stored -> {
          if (stored != null) {
            set = stored;
          }
          if (stored != null && ZonalSets.isLossAccepted(stored, root)) {
            long keptCount =
                IntStream.range(0, BUCKET_COUNT)
                    .filter(
                        index ->
                            getMarkerNumber(index) != 0 && !stored.getBuckets(index).getDestroyed())
                    .count();
            requiredCount = (int) Math.min(quorumSize, keptCount);
          }
          if (set != null) {
            onRead.run();
          } else {
            failRequests(
                new Failure(
                    "object %s: absent or damaged, so the zonal buckets must be given"
                        .formatted(ZonalNames.getSetName(getSetId())),
                    /* isTransient= */ false));
          }
        });
  }

  private void checkMarker(int index, StoreClient client, Consumer<Boolean> callback) {
    BucketState bucket = buckets.get(index);
    long number = getMarkerNumber(index);
    if (bucket.lacksMarker) {
      callback.accept(false);
      return;
    }
    List<MarkerWaiter> waiters = bucket.waiters;
    boolean isScheduled = hasActiveWaiter(waiters);
    waiters.add(new MarkerWaiter(client, callback));
    if (isScheduled) {
      return;
    }
    StoreClient shared = client.createClient(() -> hasActiveWaiter(waiters));
    String name = ZonalNames.getMarkerName(root.getAttachment().getWriterLogId(), index, number);
    shared.scheduleTask(
        MARKER_BATCH_NANOS,
        () -> {
          if (bucket.waiters != waiters) {
            return;
          }
          bucket.waiters = new ArrayList<>();
          shared.get(
              GetRequest.of(name),
              result -> {
                bucket.lacksMarker |= !(result instanceof Found);
                for (MarkerWaiter waiter : waiters) {
                  if (waiter.client().isActive()) {
                    waiter.callback().accept(result instanceof Found);
                  }
                }
              });
        });
  }

  private static boolean hasActiveWaiter(List<MarkerWaiter> waiters) {
    return waiters.stream().anyMatch(waiter -> waiter.client().isActive());
  }

  private void scheduleInspection(StoreClient client) {
    if (inspector == null || !inspector.isActive()) {
      runningRequests.removeIf(request -> !request.isRunning());
      boolean[] hasEnded = {false};
      StoreClient started =
          client.createClient(
              () -> {
                hasEnded[0] |= runningRequests.stream().noneMatch(Request::isRunning);
                return !hasEnded[0];
              });
      inspector = started;
      started.scheduleTask(INSPECTION_INTERVAL_NANOS, () -> inspectRequests(started));
    }
  }

  /** Requests without a quorum end if their root is replaced, whose markers may be deleted. */
  private void inspectRequests(StoreClient client) {
    StreamFormat.readRoot(
        client,
        root.getLogId(),
        stored -> {
          if (stored != null
              && (stored.getSequence() > root.getSequence()
                  || stored.getState() != LogState.LOG_STATE_OPEN)) {
            failRequests(new Failure(null, /* isTransient= */ false));
          } else {
            readSet(client, () -> finishInspection(client));
          }
        });
  }

  private void finishInspection(StoreClient client) {
    List.copyOf(runningRequests).forEach(Request::checkCompletion);
    Request<?> oldest =
        runningRequests.stream().filter(Request::isRunning).findFirst().orElse(null);
    if (oldest == null) {
      inspector = null;
      return;
    }
    runningRequests.forEach(request -> request.inspectionCount++);
    boolean isOverdue = oldest.inspectionCount == MAX_INSPECTION_COUNT;
    if (oldest.isHopeless() || (isOverdue && !isFence)) {
      failRequests(new Failure(describeFailure(oldest), !oldest.isHopeless()));
      return;
    }
    if (isOverdue) {
      LOGGER.warn("a seal is waiting: {}", describeFailure(oldest));
    }
    client.scheduleTask(INSPECTION_INTERVAL_NANOS, () -> inspectRequests(client));
  }

  private String describeFailure(Request<?> request) {
    StringJoiner causes = new StringJoiner("; ");
    for (int index = 0; index < BUCKET_COUNT; index++) {
      ZonalBucket bucket = requireNonNull(set).getBuckets(index);
      if (getMarkerNumber(index) == 0) {
        continue;
      }
      if (request.hasDiscarded(index) || buckets.get(index).lacksMarker) {
        causes.add(ZonalSets.describeBucket(bucket) + " has lost data or has a damaged slot");
      } else if (request.isUnanswered(index) && (buckets.get(index).late || !request.hasQuorum())) {
        causes.add(ZonalSets.describeBucket(bucket) + " does not answer");
      }
    }
    return "log %s has writes in zonal buckets, and too few of them are readable: %s"
        .formatted(ObjectNames.formatLogId(root.getLogId()), causes);
  }

  private void failRequests(Failure cause) {
    failure = cause;
    inspector = null;
    List.copyOf(runningRequests).forEach(request -> request.finish(/* hasResult= */ false));
  }

  /** One request, with an attempt in each bucket. The bits of the masks stand for buckets. */
  private final class Request<T> {
    private final StoreClient client;
    private final Sender<T> sender;
    private final Predicate<Answers<T>> isDecisive;
    private final Predicate<Answers<T>> isSufficient;
    private final Consumer<@Nullable Answers<T>> callback;
    private Answers<T> answers = new Answers<>(new ArrayList<>(), new ArrayList<>());
    private StoreClient attemptClient;
    private int attemptNumber;
    private int startInspectionCount;
    private int countedMask;
    private int discardedMask;
    private boolean awaitsThirdAnswer;
    private boolean awaitsRepeat;
    private boolean finished;
    int inspectionCount;

    Request(
        StoreClient client,
        Sender<T> sender,
        Predicate<Answers<T>> isDecisive,
        Predicate<Answers<T>> isSufficient,
        Consumer<@Nullable Answers<T>> callback) {
      this.client = client;
      this.sender = sender;
      this.isDecisive = isDecisive;
      this.isSufficient = isSufficient;
      this.callback = callback;
      attemptClient = client;
    }

    boolean isRunning() {
      return !finished && client.isActive();
    }

    void startAttempt() {
      int number = ++attemptNumber;
      startInspectionCount = inspectionCount;
      attemptClient = client.createScopedClient(() -> !finished && attemptNumber == number);
      answers = new Answers<>(new ArrayList<>(), new ArrayList<>());
      countedMask = 0;
      discardedMask = 0;
      awaitsThirdAnswer = false;
      awaitsRepeat = false;
      for (int index = 0; index < BUCKET_COUNT; index++) {
        int bucketIndex = index;
        if (getMarkerNumber(index) == 0) {
          discardedMask |= 1 << index;
          continue;
        }
        StoreClient bucket = createBucketClient(attemptClient, index);
        sender.sendRequest(
            index,
            bucket,
            answer -> receiveAnswer(bucketIndex, bucket, answer),
            () -> recordVerdict(bucketIndex, /* counts= */ false));
      }
      checkCompletion();
    }

    private void receiveAnswer(int index, StoreClient bucket, T answer) {
      answers.all().add(answer);
      if (isDecisive.test(answers)) {
        finish(/* hasResult= */ true);
        return;
      }
      checkMarker(
          index,
          bucket,
          counts -> {
            if (counts) {
              answers.counted().add(answer);
            }
            recordVerdict(index, counts);
          });
    }

    private void recordVerdict(int index, boolean counts) {
      if (counts) {
        countedMask |= 1 << index;
      } else {
        discardedMask |= 1 << index;
      }
      checkCompletion();
    }

    boolean hasCounted(int index) {
      return (countedMask & (1 << index)) != 0;
    }

    /** An attempt that has begun since the last inspection has had no time for its answers. */
    boolean isUnanswered(int index) {
      boolean isRecent = attemptNumber > 1 && inspectionCount - startInspectionCount <= 1;
      return !hasCounted(index) && (!isRecent || buckets.get(index).late);
    }

    boolean hasDiscarded(int index) {
      return (discardedMask & (1 << index)) != 0;
    }

    boolean hasQuorum() {
      return Integer.bitCount(countedMask) >= requiredCount;
    }

    boolean isHopeless() {
      return BUCKET_COUNT - Integer.bitCount(discardedMask) < requiredCount;
    }

    private List<BucketState> listAwaitedBuckets() {
      List<BucketState> awaited = new ArrayList<>();
      for (int index = 0; index < BUCKET_COUNT; index++) {
        if (!hasCounted(index) && !hasDiscarded(index) && !buckets.get(index).late) {
          awaited.add(buckets.get(index));
        }
      }
      return awaited;
    }

    void checkCompletion() {
      if (!isRunning() || attemptNumber == 0 || !hasQuorum()) {
        return;
      }
      boolean isComplete = listAwaitedBuckets().isEmpty();
      if (isDecisive.test(answers) || (isComplete && isSufficient.test(answers))) {
        finish(/* hasResult= */ true);
      } else if (isComplete && !awaitsRepeat) {
        awaitsRepeat = true;
        attemptClient.scheduleTask(REPEAT_DELAY_NANOS * (1 + inspectionCount), this::startAttempt);
      } else if (!isComplete && !awaitsThirdAnswer) {
        awaitsThirdAnswer = true;
        attemptClient.scheduleTask(
            GRACE_NANOS,
            () -> {
              listAwaitedBuckets().forEach(bucket -> bucket.late = true);
              List.copyOf(runningRequests).forEach(Request::checkCompletion);
            });
      }
    }

    void finish(boolean hasResult) {
      boolean wasRunning = isRunning();
      finished = true;
      runningRequests.remove(this);
      if (wasRunning) {
        callback.accept(hasResult ? answers : null);
      }
    }
  }
}
