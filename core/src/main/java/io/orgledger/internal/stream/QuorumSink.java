package io.orgledger.internal.stream;

import static io.orgledger.internal.store.ZonalSets.BUCKET_COUNT;
import static io.orgledger.internal.store.ZonalSets.QUORUM_SIZE;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.stream.SlotStore.AppendResult;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves each segment in two of three zonal buckets (rule 29). */
final class QuorumSink implements SegmentSink {
  /**
   * A bucket with this many puts without an outcome gets only the slots that need it. With as many
   * abandoned attempts, it gets none until those have a response or time out.
   */
  private static final int MAX_RUNNING_PUT_COUNT = 2 * StreamFormat.WINDOW;

  /** More than an outage leaves. With this many, a bucket gets only the slots that need it. */
  private static final int MAX_MISSING_TOMBSTONE_COUNT = 8 * StreamFormat.WINDOW;

  private final long logId;
  private final long streamNumber;
  private final long setId;
  private final Scheduler scheduler;
  private final BiConsumer<String, Runnable> reservationSender;
  private final List<Target> targets = new ArrayList<>();
  private final Set<Append> runningAppends = new LinkedHashSet<>();

  /** One bucket. A later chain of its markers would not show the loss of a tombstone. */
  private static final class Target {
    final ZonalBucketWriter bucket;
    final StoredSegments segments;

    /** Null if the bucket has no markers when the stream begins, and so is not part of it. */
    final MarkerWriter.@Nullable Chain chain;

    Target(ZonalBucketWriter bucket, long streamNumber) {
      this.bucket = bucket;
      segments = bucket.openStream(streamNumber);
      chain = bucket.isDeclared() ? null : bucket.getMarkers().getChain();
    }

    boolean hasBacklog() {
      return segments.countRunningPuts() >= MAX_RUNNING_PUT_COUNT
          || segments.countMissingTombstones() >= MAX_MISSING_TOMBSTONE_COUNT;
    }

    boolean isUsable() {
      return bucket.isUsable() && chain != null && !chain.isBroken();
    }
  }

  /** {@code reservationSender} puts the empty object of a name in the regional bucket. */
  QuorumSink(
      long logId,
      long streamNumber,
      long setId,
      Scheduler scheduler,
      List<ZonalBucketWriter> buckets,
      BiConsumer<String, Runnable> reservationSender) {
    this.logId = logId;
    this.streamNumber = streamNumber;
    this.setId = setId;
    this.scheduler = scheduler;
    this.reservationSender = reservationSender;
    buckets.forEach(bucket -> targets.add(new Target(bucket, streamNumber)));
  }

  @Override
  public StreamTier getTier() {
    return StreamTier.ZONAL;
  }

  @Override
  public long getZonalSetId() {
    return setId;
  }

  @Override
  public List<Long> getMarkerNumbers() {
    List<Long> numbers = new ArrayList<>(BUCKET_COUNT);
    for (Target target : targets) {
      numbers.add(target.chain == null ? 0 : target.chain.getMarkerNumber());
    }
    return numbers;
  }

  @Override
  public void retainMarkers(List<Long> numbers) {
    for (int index = 0; index < numbers.size(); index++) {
      targets.get(index).bucket.getMarkers().retainMarker(numbers.get(index));
    }
  }

  @Override
  public String putReservation(long block, Runnable onStored) {
    String name = ZonalNames.getReservationName(logId, streamNumber, block);
    reservationSender.accept(name, onStored);
    return name;
  }

  @Override
  public void appendSegment(SegmentPut segment, Consumer<AppendResult> callback) {
    Append append = new Append(segment, callback);
    runningAppends.add(append);
    append.sendCopies(/* isNeeded= */ false);
  }

  @Override
  public void abandonAppends() {
    List.copyOf(runningAppends).forEach(append -> append.finish(AppendResult.ABANDONED));
  }

  @Override
  public List<StoredSegments> getBuckets() {
    return targets.stream()
        .filter(target -> !target.bucket.isDestroyed())
        .map(target -> target.segments)
        .toList();
  }

  @Override
  public boolean isIntact() {
    return targets.stream().allMatch(target -> target.isUsable() == target.bucket.isUsable())
        && targets.stream().filter(Target::isUsable).count() >= QUORUM_SIZE;
  }

  @Override
  public boolean isDeletionDenied() {
    return false;
  }

  /** The puts of one slot. Each list is a subset of the one before it. */
  private final class Append {
    private final SegmentPut segment;
    private final Consumer<AppendResult> callback;
    private final List<Target> sentTargets = new ArrayList<>(BUCKET_COUNT);
    private final List<Target> acceptedTargets = new ArrayList<>(BUCKET_COUNT);
    private int countedAcceptanceCount;
    private boolean finished;

    Append(SegmentPut segment, Consumer<AppendResult> callback) {
      this.segment =
          new SegmentPut(
              segment.slot(),
              segment.body(),
              segment.hedgeDelayNanos(),
              () -> !finished && segment.mayHedge().getAsBoolean());
      this.callback = callback;
    }

    /** Omits the buckets that fail, and unless {@code isNeeded}, those with a backlog. */
    void sendCopies(boolean isNeeded) {
      if (finished) {
        return;
      }
      for (Target target : targets) {
        if (!sentTargets.contains(target)
            && target.isUsable()
            && (isNeeded || !target.hasBacklog())
            && target.segments.countAbandonedAttempts() < MAX_RUNNING_PUT_COUNT) {
          sentTargets.add(target);
          target.segments.appendSegment(segment, result -> recordResult(target, result));
        }
      }
      if (sentTargets.size() < BUCKET_COUNT) {
        scheduler.schedule(segment.hedgeDelayNanos(), () -> sendCopies(/* isNeeded= */ true));
      }
    }

    private void recordResult(Target target, AppendResult result) {
      if (result == AppendResult.FENCED && finished) {
        // The slot may be saved, but a sealer has begun to fence the stream.
        callback.accept(result);
      } else if (result != AppendResult.SAVED) {
        finish(result);
      } else if (!finished) {
        acceptedTargets.add(target);
        if (acceptedTargets.size() == BUCKET_COUNT) {
          finish(AppendResult.SAVED);
        } else {
          checkMarker(target);
        }
      }
    }

    /** An acceptance counts if a marker read that began after it finds the marker (rule 28). */
    private void checkMarker(Target target) {
      target
          .bucket
          .getMarkers()
          .checkMarker(requireNonNull(target.chain), () -> !finished, this::countAnswer);
    }

    private void countAnswer() {
      if (++countedAcceptanceCount >= QUORUM_SIZE) {
        finish(AppendResult.SAVED);
      }
    }

    void finish(AppendResult result) {
      if (!finished) {
        finished = true;
        runningAppends.remove(this);
        callback.accept(result);
      }
    }
  }
}
