package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.history.ChangeBlocks;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.PackedChanges;
import io.orgledger.internal.proto.ChangeCatalog;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the rules of the change history's archive that are visible in the bucket. */
public final class ArchiveAudit {
  private final Map<String, Found> objects;
  private final ToLongFunction<String> savedVersions;
  private final ZonalDependencyAudit dependencies;
  private final Map<String, Map<Long, Summary>> summariesByKey = new HashMap<>();
  private final List<Partition> partitions =
      Stream.generate(Partition::new).limit(HistoryNames.PARTITION_COUNT).toList();
  private final Set<String> createdNames = new HashSet<>();

  private final Map<Write, Long> headTimesByWrite = new HashMap<>();

  private record Write(String key, long round, long version) {
    Write(ChangeRecord record) {
      this(record.getKey(), record.getRound(), record.getVersion());
    }
  }

  private record Summary(long time, long writeTime, int contentHash) {}

  private static final class Partition {
    HistoryManifest manifest = HistoryManifest.getDefaultInstance();
    Set<String> referencedNames = Set.of();
    Set<String> copiedNames = Set.of();
    HistoryManifest copy = HistoryManifest.getDefaultInstance();
    @Nullable String manifestEtag;

    /** The versions after the copy's, with the names that each references. */
    final Map<HistoryManifest, Set<String>> uncopiedVersions = new HashMap<>();

    /** The times of the records that those versions have ingested. */
    final List<Long> uncopiedTimes = new ArrayList<>();

    /** The times of the records that only interval objects have. */
    final List<Long> pendingTimes = new ArrayList<>();

    /** The first copy can follow the rise to feature level 4. */
    long getIngestedTime() {
      return (copy.getSequence() == 0 ? manifest : copy).getEndTime();
    }

    void restoreVersion(HistoryManifest copied) {
      manifest = copied;
      referencedNames = copiedNames;
      pendingTimes.addAll(uncopiedTimes);
      uncopiedTimes.clear();
      uncopiedVersions.clear();
    }
  }

  ArchiveAudit(
      Map<String, Found> objects,
      ToLongFunction<String> savedVersions,
      ZonalDependencyAudit dependencies) {
    this.dependencies = dependencies;
    this.objects = objects;
    this.savedVersions = savedVersions;
  }

  public static boolean isHistoryName(String name) {
    return name.startsWith(ObjectNames.INTERVAL_PREFIX)
        || name.startsWith(ObjectNames.HISTORY_PREFIX);
  }

  public HistoryManifest getManifest(int partition) {
    return partitions.get(partition).manifest;
  }

  /** Like {@link #getTime}, but before any takeover carried the record (safety rule 49). */
  public long getWriteTime(String key, long version) {
    Summary summary = summariesByKey.getOrDefault(key, Map.of()).get(version);
    return summary == null ? 0 : summary.writeTime();
  }

  /** Returns the time of a write whose record an interval object has had, or 0. */
  public long getTime(String key, long version) {
    Summary summary = summariesByKey.getOrDefault(key, Map.of()).get(version);
    return summary == null ? 0 : summary.time();
  }

  void auditPut(String name, @Nullable Found previous, Found current)
      throws CorruptObjectException {
    ByteString body = current.body();
    boolean isFirstPut = createdNames.add(name);
    if (body.isEmpty()
        || Uploader.isPlaceholder(body)
        || ObjectKind.fromName(name) == ObjectKind.PROBE) {
      return;
    }
    int partition = parsePartition(name);
    if (partition >= 0 && name.equals(HistoryNames.getManifestName(partition))) {
      HistoryManifest manifest =
          ObjectFormat.HISTORY_MANIFEST.decode(name, body, HistoryManifest.parser());
      Partition audited = partitions.get(partition);
      boolean isDamaged =
          audited.manifestEtag != null
              && (previous == null || !previous.etag().equals(audited.manifestEtag));
      if (isDamaged && manifest.equals(audited.copy)) {
        // The copy replaces a manifest that a test has damaged.
        audited.restoreVersion(manifest);
      } else {
        auditManifest(partition, manifest);
      }
      audited.manifestEtag = current.etag();
      return;
    }
    if (partition >= 0 && name.equals(HistoryNames.getManifestCopyName(partition))) {
      auditManifestCopy(
          partition, ObjectFormat.HISTORY_MANIFEST.decode(name, body, HistoryManifest.parser()));
      return;
    }
    check(!isFirstPut, "rule 20: %s has erasable content, and no placeholder preceded it", name);
    check(
        previous == null || Uploader.isPlaceholder(previous.body()) || previous.body().equals(body),
        "the immutable object %s is overwritten",
        name);
    if (partition < 0) {
      ChangeBlocks.decodeRecords(name, body).forEach(record -> auditRecord(name, record));
    }
  }

  /** Notes the times that the first head with each record gives it. */
  void auditHead(String name, Head head) throws CorruptObjectException {
    for (ChangeRecord record : PackedChanges.decodeRecords(name, head.getChanges().toByteArray())) {
      headTimesByWrite.putIfAbsent(new Write(record), record.getTime());
    }
  }

  private static int parsePartition(String name) {
    return name.startsWith(ObjectNames.HISTORY_PREFIX)
        ? Character.digit(name.charAt(ObjectNames.HISTORY_PREFIX.length()), 16)
        : -1;
  }

  private void auditRecord(String name, ChangeRecord record) {
    String key = record.getKey();
    long version = record.getVersion();
    check(
        version <= savedVersions.applyAsLong(key),
        "rule 47: key=%s: %s has a record of the unsaved version %d",
        key,
        name,
        version);
    dependencies.auditArchivedRecord(key, version);
    Map<Long, Summary> summaries = summariesByKey.computeIfAbsent(key, unused -> new HashMap<>());
    var summary =
        new Summary(
            record.getTime(), StoredChange.getWriteTime(record), record.toByteString().hashCode());
    check(
        summary.writeTime() == headTimesByWrite.getOrDefault(new Write(record), record.getTime()),
        "rule 49: key=%s: version %d has lost the time of its write",
        key,
        version);
    Summary earlier = summaries.putIfAbsent(version, summary);
    check(
        earlier == null || earlier.equals(summary),
        "rule 47: key=%s: version %d has two different records",
        key,
        version);
    Summary predecessor = summaries.get(version - 1);
    Summary successor = summaries.get(version + 1);
    check(
        (predecessor == null || predecessor.time() < record.getTime())
            && (successor == null || successor.time() > record.getTime()),
        "rule 46: key=%s: the time of version %d is out of order",
        key,
        version);
    if (earlier == null) {
      Partition partition = partitions.get(HistoryNames.getPartition(key));
      check(
          record.getTime() > partition.manifest.getEndTime(),
          "rule 48: key=%s: version %d arrives with time %d, but its partition has closed %d",
          key,
          version,
          record.getTime(),
          partition.manifest.getEndTime());
      partition.pendingTimes.add(record.getTime());
    }
  }

  private void auditManifestCopy(int index, HistoryManifest copy) {
    Partition partition = partitions.get(index);
    check(
        copy.getSequence() >= partition.copy.getSequence()
            && (copy.getSequence() == 0
                || partition.uncopiedVersions.containsKey(copy)
                || copy.equals(partition.copy)),
        "rule 51: the copy of manifest %d goes from version %d to %d, which is earlier or not stored",
        index,
        partition.copy.getSequence(),
        copy.getSequence());
    partition.copy = copy;
    partition.copiedNames = partition.uncopiedVersions.getOrDefault(copy, partition.copiedNames);
    partition
        .uncopiedVersions
        .keySet()
        .removeIf(version -> version.getSequence() <= copy.getSequence());
    partition.uncopiedTimes.removeIf(time -> time <= copy.getEndTime());
  }

  private void auditManifest(int index, HistoryManifest manifest) throws CorruptObjectException {
    Partition partition = partitions.get(index);
    HistoryManifest previous = partition.manifest;
    check(
        manifest.getSequence() == previous.getSequence() + 1
            && manifest.getEndTime() >= previous.getEndTime()
            && manifest.getStartTime() >= previous.getStartTime(),
        "rule 51: version %d of manifest %d does not continue version %d",
        manifest.getSequence(),
        index,
        previous.getSequence());
    String prefix = HistoryNames.getPartitionPrefix(index);
    Set<String> referencedNames = new HashSet<>();
    List<Long> ingestedTimes = new ArrayList<>();
    List<ChangeRun> runs = new ArrayList<>(manifest.getRunsList());
    runs.add(manifest.getMerge().getOutput());
    for (ChangeRun run : runs) {
      List<ChangeFile> files = run.getFilesList();
      if (!run.getCatalogName().isEmpty()) {
        String name = prefix + run.getCatalogName();
        referencedNames.add(name);
        ByteString content = getContent(name);
        if (!run.getCatalogCopyName().isEmpty()) {
          referencedNames.add(prefix + run.getCatalogCopyName());
          check(
              partition.referencedNames.contains(name)
                  || content.equals(getContent(prefix + run.getCatalogCopyName())),
              "rule 51: the copy of %s has other content",
              name);
          // A test may have damaged the catalog since that check.
          content = getContent(prefix + run.getCatalogCopyName());
        }
        files =
            ObjectFormat.CHANGE_CATALOG
                .decode(name, content, ChangeCatalog.parser())
                .getFilesList();
      }
      for (ChangeFile file : files) {
        String name = prefix + file.getName();
        referencedNames.add(name);
        ByteString blocks = getContent(name).substring(0, file.getBlocksLength());
        if (run.getEndTime() > previous.getEndTime()) {
          ChangeBlocks.decodeRecords(name, blocks)
              .forEach(record -> ingestedTimes.add(record.getTime()));
        }
      }
    }
    List<Long> closedTimes =
        partition.pendingTimes.stream()
            .filter(time -> time <= manifest.getEndTime())
            .sorted()
            .toList();
    Collections.sort(ingestedTimes);
    check(
        ingestedTimes.equals(closedTimes),
        "rule 48: manifest %d adds %d records up to time %d, but interval objects had %d",
        index,
        ingestedTimes.size(),
        manifest.getEndTime(),
        closedTimes.size());
    partition.pendingTimes.removeIf(time -> time <= manifest.getEndTime());
    partition.manifest = manifest;
    partition.referencedNames = referencedNames;
    partition.uncopiedVersions.put(manifest, referencedNames);
    partition.uncopiedTimes.addAll(closedTimes);
  }

  private ByteString getContent(String name) {
    Found found = objects.get(name);
    if (found == null || Uploader.isPlaceholder(found.body())) {
      throw new Violation("rule 51: a manifest references " + name + ", which is not stored");
    }
    return found.body();
  }

  void auditDeletion(String clientAddress, String name) {
    int index = parsePartition(name);
    if (index >= 0) {
      check(
          !name.equals(HistoryNames.getManifestName(index))
              && !partitions.get(index).referencedNames.contains(name)
              && !partitions.get(index).copiedNames.contains(name),
          "rule 51: %s deleted %s, which is in use",
          clientAddress,
          name);
      return;
    }
    Interval interval = HistoryNames.parseIntervalName(name);
    check(
        interval == null
            || partitions.stream()
                .allMatch(partition -> partition.getIngestedTime() >= interval.getEndTime()),
        "rule 48: %s deleted %s before all partitions had ingested it",
        clientAddress,
        name);
  }
}
