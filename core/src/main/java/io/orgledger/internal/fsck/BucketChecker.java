package io.orgledger.internal.fsck;

import com.google.protobuf.Parser;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.ClockRecord;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.QuarantineRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.TransferProbe;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks the logs, then the membership objects, then the keys. Confined to the scheduler's thread.
 *
 * <p>Replicas may run meanwhile. Objects are listed before their referrer is read, and one that is
 * absent counts as missing only if a later read of the referrer still references it.
 */
public final class BucketChecker {
  private static final int MAX_LOG_CONCURRENCY = 8;

  /** The share of {@code memoryBytes} for the indexes of logs. */
  private static final int LOG_CACHE_DIVISOR = 3;

  private final CheckRun run;
  private final LogChecker logs;
  private final KeyChecker keys;
  private final int parallelism;

  /** The objects seen so far, and how many findings were damage. */
  public record Totals(
      long keyCount,
      long pageCount,
      long logCount,
      long runCount,
      long damageCount,
      long deletedCount) {}

  /**
   * Prepares a check.
   *
   * @param parallelism keys checked at a time, at least 1
   * @param memoryBytes the limit of a {@code MemoryBudget} for the heads and pages being checked
   * @param collects whether to delete the objects that are reported as collectable
   */
  public BucketChecker(
      Scheduler scheduler,
      ObjectStore store,
      int parallelism,
      long memoryBytes,
      boolean collects,
      Consumer<Finding> onFinding) {
    this.parallelism = parallelism;
    run = new CheckRun(scheduler, store, collects, onFinding);
    var logReaders = new LogReaderCache(run.store, memoryBytes / LOG_CACHE_DIVISOR);
    logs = new LogChecker(run, logReaders);
    keys = new KeyChecker(run, logs, logReaders, memoryBytes);
  }

  /**
   * {@code handler} gets an error once consecutive heads are unreadable, and should end the check.
   */
  public void setNoProgressHandler(Consumer<IOException> handler) {
    run.setNoProgressHandler(handler);
  }

  /**
   * Restricts the check to the keys of {@code range} and a share of the other objects, before it
   * starts. Ranges that cover all keys also cover all of those objects.
   */
  public void setRange(HashRange range) {
    run.range = range;
  }

  public void start(Runnable onDone) {
    Runnable checkStandby = () -> new StandbyChecker(run).checkAll(onDone);
    Runnable checkKeys =
        () -> checkKeys(() -> new HistoryChecker(run, run.store, "").checkAll(checkStandby));
    Runnable checkUnhashedObjects =
        run.isFirstPartition() ? () -> checkMembers(() -> checkProbes(checkKeys)) : checkKeys;
    logs.checkAll(
        Math.min(MAX_LOG_CONCURRENCY, parallelism),
        () -> logs.checkDiscoverable(checkUnhashedObjects));
  }

  public Totals getTotals() {
    return new Totals(
        run.keyCount, run.pageCount, run.logCount, run.runCount, run.damageCount, run.deletedCount);
  }

  private void checkMembers(Runnable onDone) {
    Runnable checkClock =
        () -> checkFrame(ObjectNames.CLOCK, ObjectFormat.CLOCK, ClockRecord.parser(), onDone);
    Runnable checkQuarantine =
        () ->
            checkFrame(
                ObjectNames.QUARANTINE,
                ObjectFormat.QUARANTINE,
                QuarantineRecord.parser(),
                checkClock);
    Runnable checkChallenge =
        () ->
            checkFrame(
                ObjectNames.CHALLENGE, ObjectFormat.CHALLENGE, Challenge.parser(), checkQuarantine);
    Runnable checkGenerations =
        () ->
            checkFrames(
                ObjectNames.GENERATION_PREFIX,
                ObjectFormat.GENERATION,
                MemberRecord.parser(),
                checkChallenge);
    checkFrames(
        ObjectNames.MEMBER_PREFIX, ObjectFormat.MEMBER, MemberRecord.parser(), checkGenerations);
  }

  /** Health probes reuse their one-byte objects, but a probe that stops can leave a large body. */
  private void checkProbes(Runnable onDone) {
    run.store.listAll(
        ObjectNames.PROBE_PREFIX,
        names -> run.runAll(names, parallelism, this::checkProbe, onDone));
  }

  private void checkProbe(String name, Runnable onDone) {
    run.getObject(
        name,
        found ->
            run.collectObjects(
                found != null && found.body().size() >= TransferProbe.BODY_BYTES
                    ? List.of(name)
                    : List.of(),
                "left by a health probe",
                onDone));
  }

  private void checkFrames(String prefix, ObjectFormat format, Parser<?> parser, Runnable onDone) {
    run.store.listAll(
        prefix,
        names ->
            run.runAll(
                names.stream().filter(name -> !name.equals(ObjectNames.JOIN_FENCE)).toList(),
                parallelism,
                (name, next) -> checkFrame(name, format, parser, next),
                onDone));
  }

  private void checkFrame(String name, ObjectFormat format, Parser<?> parser, Runnable onDone) {
    run.getObject(
        name,
        found -> {
          try {
            if (found != null) {
              format.decode(name, found.body(), parser);
            }
          } catch (CorruptObjectException e) {
            run.reportCorruption(name, e);
          }
          onDone.run();
        });
  }

  private void checkKeys(Runnable onDone) {
    Runnable reportMissingHeads =
        () -> {
          logs.reportMissingHeads();
          onDone.run();
        };
    new KeyInventory(run, parallelism, keys::checkKey, reportMissingHeads).advanceScan();
  }
}
