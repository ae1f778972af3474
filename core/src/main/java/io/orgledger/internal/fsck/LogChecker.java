package io.orgledger.internal.fsck;

import com.google.protobuf.ByteString;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.stream.SegmentCollector;
import io.orgledger.internal.stream.ZonalGarbage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks roots, runs and slots, and that each log's member object and heads exist. */
final class LogChecker {
  private static final Pattern OBJECT_NAME =
      Pattern.compile(
          ObjectNames.LOG_PREFIX
              + "([0-9a-f]{16})/(root|run-[0-9]+|zonal-set-[0-9a-f]{16}"
              + "|(?:slot|reservation|zonal-reservation)-[0-9]+-[0-9]+)");

  private final CheckRun run;
  private final LogReaderCache logReaders;
  private final Set<Long> checkedLogIds = new HashSet<>();
  private final Set<Long> logIdsWithKeys = new TreeSet<>();

  /** The keys that a log lists and whose head has not been seen yet, each with that log's id. */
  private final Map<String, Long> unseenKeys = new HashMap<>();

  LogChecker(CheckRun run, LogReaderCache logReaders) {
    this.logReaders = logReaders;
    this.run = run;
  }

  void checkAll(int parallelism, Runnable onDone) {
    run.listObjects(
        ObjectNames.LOG_PREFIX,
        names ->
            run.runAll(
                groupRuns(names).entrySet(),
                parallelism,
                (log, next) -> {
                  if (isInPartition(log.getKey())) {
                    checkLog(log.getKey(), log.getValue(), next);
                  } else {
                    readListingsUnlessRetired(log.getKey(), next);
                  }
                },
                onDone));
  }

  /** One partition verifies a log's objects, but each needs its own keys in every log. */
  private boolean isInPartition(long logId) {
    return run.range.containsKey(ObjectNames.formatLogId(logId));
  }

  private Map<Long, List<String>> groupRuns(List<String> names) {
    Map<Long, List<String>> runNames = new TreeMap<>();
    for (String name : names) {
      Matcher matcher = OBJECT_NAME.matcher(name);
      if (!matcher.matches()) {
        if (run.isFirstPartition()) {
          run.report(Finding.Kind.UNREFERENCED, name, "not the name of a root or run");
        }
        continue;
      }
      long logId = Long.parseUnsignedLong(matcher.group(1), 16);
      List<String> logRuns = runNames.computeIfAbsent(logId, unused -> new ArrayList<>());
      if (!name.equals(ObjectNames.getRootName(logId))) {
        logRuns.add(name);
      }
    }
    return runNames;
  }

  /** Checks a log once. The runs and slots {@code listedNames} were listed before this call. */
  void checkLog(long logId, List<String> listedNames, Runnable onDone) {
    if (!checkedLogIds.add(logId)) {
      onDone.run();
      return;
    }
    List<String> listedRuns =
        listedNames.stream()
            .filter(name -> name.startsWith(ObjectNames.getRunPrefix(logId)))
            .toList();
    run.logCount++;
    run.runCount += listedRuns.size();
    readRoot(
        logId,
        onDone,
        root -> {
          if (root.getState() == LogState.LOG_STATE_RETIRED) {
            run.collectObjects(
                listedRuns,
                "its log is retired",
                () ->
                    collectSegments(
                        logId,
                        listedNames,
                        () -> collectZonalSegments(logId, listedNames, onDone)));
            return;
          }
          Set<String> referenced = getRunNames(root);
          listedRuns.stream()
              .filter(name -> !referenced.contains(name))
              .forEach(
                  name -> run.report(Finding.Kind.UNREFERENCED, name, "its log is not retired"));
          checkRuns(root, onDone);
        });
  }

  private void collectSegments(long retiredLogId, List<String> listedNames, Runnable onDone) {
    new SegmentCollector(run.store)
        .findGarbage(
            retiredLogId,
            listedNames,
            segments -> run.collectObjects(segments, "no root names its stream", onDone),
            onDone);
  }

  private void collectZonalSegments(long retiredLogId, List<String> listedNames, Runnable onDone) {
    var garbage =
        new ZonalGarbage(
            run.store,
            retiredLogId,
            listedNames,
            cause -> {
              run.report(Finding.Kind.UNREADABLE, ObjectNames.getSlotPrefix(retiredLogId), cause);
              onDone.run();
            });
    new SegmentCollector(run.store)
        .findZonalGarbage(
            retiredLogId, garbage, () -> run.collectZonalObjects(garbage, onDone), onDone, onDone);
  }

  private static Set<String> getRunNames(Root root) {
    Set<String> names = new HashSet<>();
    root.getRunsList()
        .forEach(
            reference -> names.add(ObjectNames.getRunName(root.getLogId(), reference.getRunId())));
    return names;
  }

  private void readRoot(long logId, Runnable onDamaged, Consumer<Root> onRead) {
    String name = ObjectNames.getRootName(logId);
    run.getObject(
        name,
        found -> {
          if (found == null) {
            run.report(Finding.Kind.MISSING, name, "a head or run belongs to this log");
            onDamaged.run();
            return;
          }
          Root root;
          try {
            root = ObjectFormat.decodeRoot(logId, found.body());
          } catch (CorruptObjectException e) {
            run.reportCorruption(name, e);
            onDamaged.run();
            return;
          }
          onRead.accept(root);
        });
  }

  private void checkRuns(Root root, Runnable onDone) {
    List<String> absentNames = new ArrayList<>();
    List<String> damagedNames = new ArrayList<>();
    BiConsumer<RunReference, Runnable> checkRun =
        (reference, next) -> {
          String name = ObjectNames.getRunName(root.getLogId(), reference.getRunId());
          run.getObject(
              name,
              found -> {
                try {
                  if (found == null || Uploader.isPlaceholder(found.body())) {
                    absentNames.add(name);
                  } else {
                    verifyFrames(name, reference.getIndexLength(), found.body());
                  }
                } catch (CorruptObjectException e) {
                  damagedNames.add(name);
                  run.reportCorruption(name, e);
                }
                next.run();
              });
        };
    Consumer<Root> recheckRoot =
        laterRoot -> {
          absentNames.retainAll(getRunNames(laterRoot));
          absentNames.forEach(
              name -> run.report(Finding.Kind.MISSING, name, "its root references it"));
          if (absentNames.isEmpty() && damagedNames.isEmpty()) {
            readListings(root.getLogId(), onDone);
          } else {
            onDone.run();
          }
        };
    run.runAll(
        root.getRunsList(), 2, checkRun, () -> readRoot(root.getLogId(), onDone, recheckRoot));
  }

  private static void verifyFrames(String name, int indexLength, ByteString body)
      throws CorruptObjectException {
    RunIndex index =
        ObjectFormat.RUN_INDEX.decode(
            name, getRange(name, body, 0, indexLength), RunIndex.parser());
    int offset = indexLength;
    for (int length : index.getRecordLengthsList()) {
      if (length != 0) {
        ObjectFormat.RUN_RECORD.decode(
            name, getRange(name, body, offset, length), LogRecord.parser());
        offset += length;
      }
    }
    if (offset != body.size()) {
      throw new CorruptObjectException(name, "has " + body.size() + " bytes, expected " + offset);
    }
  }

  private static ByteString getRange(String name, ByteString body, int offset, int length)
      throws CorruptObjectException {
    if (length < 0 || length > body.size() - offset) {
      throw new CorruptObjectException(name, "truncated in the frame at offset " + offset);
    }
    return body.substring(offset, offset + length);
  }

  /** For a log of another partition, which reports its damage. */
  private void readListingsUnlessRetired(long logId, Runnable onDone) {
    checkedLogIds.add(logId);
    run.getObject(
        ObjectNames.getRootName(logId),
        found -> {
          if (found != null && isUnretiredRoot(logId, found.body())) {
            readListings(logId, onDone);
          } else {
            onDone.run();
          }
        });
  }

  private static boolean isUnretiredRoot(long logId, ByteString body) {
    try {
      return ObjectFormat.decodeRoot(logId, body).getState() != LogState.LOG_STATE_RETIRED;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  private void readListings(long logId, Runnable onDone) {
    logReaders
        .getReader(logId)
        .readRecords(
            List.of(),
            result -> {
              if (result instanceof LogReader.Records records) {
                addListings(logId, records.image());
              } else if (isInPartition(logId)) {
                var log = (LogReader.Unreadable) result;
                run.report(
                    log.isTransient() ? Finding.Kind.UNREADABLE : Finding.Kind.CORRUPT,
                    ObjectNames.getRootName(logId),
                    log.reason());
              }
              onDone.run();
            });
  }

  private void addListings(long logId, LogImage image) {
    for (LogImage.KeyListing listing : image.getListings(image.getKeys())) {
      if (run.range.containsKey(listing.key())) {
        unseenKeys.put(listing.key(), logId);
      }
      if (isInPartition(logId)) {
        logIdsWithKeys.add(logId);
      }
    }
  }

  /** Without its member object, nobody recovers a log, and its keys' timers do not fire. */
  void checkDiscoverable(Runnable onDone) {
    run.store.listAll(
        ObjectNames.MEMBER_PREFIX,
        names -> {
          for (String name : names) {
            try {
              logIdsWithKeys.remove(MemberCodec.parseObjectName(name).logId());
            } catch (CorruptObjectException e) {
              if (run.isFirstPartition() && !name.equals(ObjectNames.JOIN_FENCE)) {
                run.reportCorruption(name, e);
              }
            }
          }
          run.runAll(logIdsWithKeys, 1, this::reportUnlessRetired, onDone);
        });
  }

  private void reportUnlessRetired(long logId, Runnable onDone) {
    readRoot(
        logId,
        onDone,
        root -> {
          if (root.getState() != LogState.LOG_STATE_RETIRED) {
            run.report(
                Finding.Kind.MISSING,
                ObjectNames.MEMBER_PREFIX + ObjectNames.formatLogId(logId) + ".*",
                "its log lists keys");
          }
          onDone.run();
        });
  }

  void markHeadSeen(String key) {
    unseenKeys.remove(key);
  }

  boolean willReportMissingHead(String key) {
    return unseenKeys.containsKey(key);
  }

  /** A head precedes its key's first record, and the heads were listed after the logs were read. */
  void reportMissingHeads() {
    new TreeMap<>(unseenKeys)
        .forEach(
            (key, logId) ->
                run.report(
                    Finding.Kind.MISSING,
                    ObjectNames.getHeadName(key),
                    "log " + ObjectNames.formatLogId(logId) + " lists key " + key));
  }
}
