package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Parser;
import io.orgledger.internal.history.ChangeBlocks;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.Uploader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the accepted puts of a primary and its standby, and checks safety rules 53, 54 and 56.
 */
public final class StandbyAudit {
  private final StoreAudit primary;
  private final Set<Long> acknowledgedLogIds = new HashSet<>();
  private final Map<String, NavigableMap<Long, Long>> timesByVersionByKey = new TreeMap<>();
  private final Map<String, Long> erasureVersionsByKey = new HashMap<>();
  private final Map<String, Long> versionsByKey = new HashMap<>();
  private final Set<String> markerNames = new HashSet<>();
  private @Nullable StandbyProgress progress;
  private boolean isPromoted;

  public StandbyAudit(StoreAudit primary) {
    this.primary = primary;
  }

  /** Returns the stored progress, or null before its first put. */
  public @Nullable StandbyProgress findProgress() {
    return progress;
  }

  public long getCutTime() {
    return progress == null ? 0 : Progress.getCutTime(progress);
  }

  /** Returns the causal time of each version of {@code key} that the primary has archived. */
  public NavigableMap<Long, Long> getArchivedTimes(String key) {
    return timesByVersionByKey.computeIfAbsent(key, unused -> new TreeMap<>());
  }

  /**
   * Returns the version of the latest erasure of {@code key} that the primary has archived, or 0.
   */
  public long getErasureVersion(String key) {
    return erasureVersionsByKey.getOrDefault(key, 0L);
  }

  public void auditPrimaryPut(String name, Found current) {
    Interval interval = HistoryNames.parseIntervalName(name);
    if (ObjectNames.isHeadName(name)) {
      Head head = decodeObject(ObjectFormat.HEAD, name, current, Head.parser());
      check(
          head.getNewWriteCount() == 0 || !acknowledgedLogIds.contains(head.getLogId()),
          "rule 53: key=%s: a head saves writes, although its log knows of a standby",
          head.getKey());
      check(
          head.getNewWriteCount() == 0
              || progress == null
              || progress.getPhase().compareTo(StandbyProgress.Phase.PHASE_FOLLOWING) < 0,
          "rule 53: key=%s: a head saves writes, although the standby follows",
          head.getKey());
    } else if (interval != null && !Uploader.isPlaceholder(current.body())) {
      if (interval.getStandbyIdsCount() > 0) {
        acknowledgedLogIds.add(interval.getLogId());
      }
      addRecords(name, current);
    }
  }

  private void addRecords(String name, Found interval) {
    try {
      for (ChangeRecord record : ChangeBlocks.decodeRecords(name, interval.body())) {
        getArchivedTimes(record.getKey()).put(record.getVersion(), record.getTime());
        if (record.getCleared()) {
          erasureVersionsByKey.merge(record.getKey(), record.getVersion(), Math::max);
        }
      }
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  public void auditStandbyPut(String name, Found current) {
    if (name.equals(StandbyNames.PROGRESS)) {
      auditProgress(
          decodeObject(ObjectFormat.STANDBY_PROGRESS, name, current, StandbyProgress.parser()));
    } else if (ObjectNames.isHeadName(name)) {
      auditHead(decodeObject(ObjectFormat.HEAD, name, current, Head.parser()));
    } else if (name.equals(ObjectNames.CLUSTER)) {
      isPromoted =
          !Standbys.isStandby(
              decodeObject(ObjectFormat.CLUSTER, name, current, ClusterRecord.parser()));
      check(
          !isPromoted
              || (progress != null
                  && progress.getPartitionsList().stream()
                      .allMatch(StandbyProgress.Partition::getIsFinal)),
          "rule 56: the standby is promoted before all partitions are final");
    } else if (name.startsWith(ObjectNames.HISTORY_PREFIX) && name.endsWith("/manifest")) {
      long endTime =
          decodeObject(ObjectFormat.HISTORY_MANIFEST, name, current, HistoryManifest.parser())
              .getEndTime();
      check(
          endTime <= getCutTime(),
          "rule 54: %s ends at %d, after the cut %d",
          name,
          endTime,
          getCutTime());
    } else if (name.startsWith(ObjectNames.DUE_MARKER_PREFIX)) {
      markerNames.add(name);
    }
  }

  private void auditProgress(StandbyProgress next) {
    if (progress != null) {
      check(
          Progress.isFrozen(progress)
              ? next.getPhase() == progress.getPhase() && Progress.getCutTime(next) == getCutTime()
              : next.getPhaseValue() >= progress.getPhaseValue()
                  && Progress.getCutTime(next) >= getCutTime(),
          "rule 56: %s at the cut %d follows %s at %d",
          next.getPhase(),
          Progress.getCutTime(next),
          progress.getPhase(),
          getCutTime());
    }
    progress = next;
  }

  private void auditHead(Head head) {
    String key = head.getKey();
    Delta buffer = head.getSnapshot().getBuffer();
    long previousVersion = versionsByKey.getOrDefault(key, 0L);
    check(
        previousVersion <= buffer.getLastVersion()
            && buffer.getLastVersion() <= primary.getSavedVersion(key),
        "rule 54: key=%s: version %d follows %d, and the primary has saved %d",
        key,
        buffer.getLastVersion(),
        previousVersion,
        primary.getSavedVersion(key));
    check(
        buffer.getChangeTime() <= getCutTime()
            || requireNonNull(progress).getPhase() == StandbyProgress.Phase.PHASE_FROZEN_LOSSLESS,
        "rule 54: key=%s: a head has the time %d, after the cut %d",
        key,
        buffer.getChangeTime(),
        getCutTime());
    check(
        head.getIdle().getWakeMillis() == 0
            || markerNames.contains(ObjectNames.getDueMarkerName(key)),
        "rule 40: key=%s has a due time, but no due marker",
        key);
    versionsByKey.put(key, buffer.getLastVersion());
  }

  private static <T> T decodeObject(
      ObjectFormat format, String name, Found found, Parser<T> parser) {
    try {
      return format.decode(name, found.body(), parser);
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }
}
