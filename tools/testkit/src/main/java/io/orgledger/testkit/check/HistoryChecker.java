package io.orgledger.testkit.check;

import io.orgledger.ledger.value.Rejections;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs all checks on the files of one run. Recorders have disjoint keys and every check concerns
 * one key, so files are checked one by one, and a large file in several passes over its keys.
 */
public final class HistoryChecker {
  /** Generous: a decoded attempt with its write and the checks' arrays takes about 300 bytes. */
  private static final int HEAP_BYTES_PER_ATTEMPT = 800;

  private final Findings findings = new Findings();
  private final Map<Integer, List<WebhookDelivery>> deliveriesByKey = new HashMap<>();
  private final List<HistorySummary> recorders = new ArrayList<>();
  private @Nullable AuditCheck audit;
  private long uncertainWriteCount;
  private Predicate<Attempt> isExcusedByClocks = attempt -> false;

  private HistoryChecker() {}

  /** {@code auditDirectory} is the emulator's data directory, or null to omit its audit trail. */
  public static CheckResult checkRun(List<Path> files, @Nullable Path auditDirectory)
      throws IOException {
    return checkRun(
        files, auditDirectory, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ATTEMPT);
  }

  /** Checks the histories of some partitions, without an audit trail, which covers all of them. */
  public static CheckResult checkPartitions(List<Path> files) throws IOException {
    var checker = new HistoryChecker();
    checker.summarizeFiles(files, /* partial= */ true);
    return checker.checkRecorders(null, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ATTEMPT);
  }

  /**
   * Checks the history of a simulation, which has one recorder and the webhook receiver.
   *
   * @param isExcusedByClocks whether two wrong clocks explain a rejected attempt
   */
  public static Findings checkRecords(
      List<HistoryRecord> history, Predicate<Attempt> isExcusedByClocks) {
    var checker = new HistoryChecker();
    checker.isExcusedByClocks = isExcusedByClocks;
    try {
      var recorder = new HistorySummary(history::forEach);
      checker.addSummary(recorder);
      checker
          .readKeys(recorder, 0, 1)
          .forEach((keyIndex, records) -> checker.checkKey(recorder, keyIndex, records));
    } catch (IOException e) {
      throw new AssertionError("a list of records needs no I/O", e);
    }
    return checker.findings;
  }

  static CheckResult checkRun(List<Path> files, @Nullable Path auditDirectory, long attemptsPerPass)
      throws IOException {
    var checker = new HistoryChecker();
    checker.summarizeFiles(files, /* partial= */ false);
    return checker.checkRecorders(auditDirectory, attemptsPerPass);
  }

  private void summarizeFiles(List<Path> files, boolean partial) throws IOException {
    for (Path file : files) {
      var summary = new HistorySummary(consumer -> HistoryReader.readRecords(file, consumer));
      if (!summary.isComplete()) {
        throw new IOException(file + " is incomplete: its recorder did not finish");
      }
      addSummary(summary);
    }
    recorders.sort(Comparator.comparingInt(summary -> summary.header.getPartitionIndex()));
    List<String> partitions =
        recorders.stream()
            .map(r -> r.header.getPartitionIndex() + "/" + r.header.getPartitionCount())
            .toList();
    int count = partitions.size();
    if (count == 0
        || (!partial
            && !partitions.equals(
                IntStream.range(0, count).mapToObj(i -> i + "/" + count).toList()))) {
      throw new IOException("expected one history of each partition of a run, got " + partitions);
    }
    findings.addChecked(Property.RUN_HEALTH, count);
  }

  private void addSummary(HistorySummary summary) {
    summary.processFailures.forEach(text -> findings.addViolation(Property.RUN_HEALTH, text));
    for (WebhookDelivery delivery : summary.deliveries) {
      deliveriesByKey.computeIfAbsent(delivery.getKeyIndex(), k -> new ArrayList<>()).add(delivery);
    }
    if (summary.isRecorder()) {
      recorders.add(summary);
    }
  }

  private CheckResult checkRecorders(@Nullable Path auditDirectory, long attemptsPerPass)
      throws IOException {
    Header header = recorders.get(0).header;
    if (auditDirectory != null) {
      audit = new AuditCheck(header.getStorePrefix(), findings);
      audit.replayTrail(auditDirectory);
    }
    var timeline = new LatencyTimeline(header.getStartMicros(), recorders.get(0).settledMicros);
    long attemptCount = 0;
    for (HistorySummary recorder : recorders) {
      attemptCount += recorder.attemptCount;
      int passCount = Math.toIntExact(recorder.attemptCount / attemptsPerPass + 1);
      for (int passIndex = 0; passIndex < passCount; passIndex++) {
        readKeys(recorder, passIndex, passCount)
            .forEach(
                (keyIndex, records) -> {
                  records.attempts.forEach(timeline::addAttempt);
                  checkKey(recorder, keyIndex, records);
                });
      }
    }
    return new CheckResult(header, attemptCount, uncertainWriteCount, findings, timeline);
  }

  private Map<Integer, KeyRecords> readKeys(HistorySummary recorder, int passIndex, int passCount)
      throws IOException {
    Header header = recorder.header;
    int stride = header.getPartitionCount();
    Map<Integer, KeyRecords> recordsByKey = new HashMap<>();
    // A key without any record must be reported too.
    for (int key = header.getPartitionIndex() + passIndex * stride;
        key < header.getKeyCount();
        key += passCount * stride) {
      recordsByKey.put(key, new KeyRecords(key, findings));
    }
    recorder.source.readRecords(
        record -> {
          int keyIndex =
              record.hasAttempt()
                  ? record.getAttempt().getKeyIndex()
                  : record.getFinalState().getKeyIndex();
          if ((record.hasAttempt() || record.hasFinalState())
              && keyIndex / stride % passCount == passIndex) {
            KeyRecords records =
                recordsByKey.computeIfAbsent(keyIndex, key -> new KeyRecords(key, findings));
            if (record.hasAttempt()) {
              records.addAttempt(record.getAttempt());
            } else {
              records.finalStates.add(record.getFinalState());
            }
          }
        });
    return recordsByKey;
  }

  private static boolean isExpectedRejection(KeyRecords records, Attempt attempt) {
    String code = attempt.getErrorCode();
    return switch (attempt.getKind()) {
      case INVOICE, PERIOD_INVOICE -> code.equals(Rejections.ALREADY_EXISTS);
      case TRANSACTION -> code.equals(Rejections.CONDITION_FAILED);
      case VOID, WRITE_OFF, COLLECT, DECLINE ->
          code.equals(Rejections.INVALID_STATUS)
              || code.equals(Rejections.NOT_FOUND)
              || (code.equals(Rejections.CONFIRMATION_REQUIRED)
                  && SettlementCheck.mayRequireConfirmation(records, attempt));
      default -> false;
    };
  }

  private void checkKey(HistorySummary recorder, int keyIndex, KeyRecords records) {
    if (records.finalStates.isEmpty()) {
      records.addViolation(Property.DURABILITY, "the history has no final store read");
      return;
    }
    uncertainWriteCount += records.getWrites().stream().filter(RecordedWrite::isUncertain).count();
    for (Attempt attempt : records.attempts) {
      if (attempt.getOutcome() == Outcome.REJECTED
          && !isExpectedRejection(records, attempt)
          && !isExcusedByClocks.test(attempt)) {
        records.addViolation(Property.RUN_HEALTH, "a valid request got %s", attempt);
      }
    }
    OrderCheck.checkKey(records);
    if (audit != null) {
      audit.checkKey(records);
    }
    RunNames names = new RunNames(recorder.header.getMeter());
    List<WebhookDelivery> jobDeliveries = new ArrayList<>();
    List<WebhookDelivery> charges = new ArrayList<>();
    for (WebhookDelivery delivery : deliveriesByKey.getOrDefault(keyIndex, List.of())) {
      if (delivery.getSubjectId().equals(names.getJobId())) {
        jobDeliveries.add(delivery);
      } else if (names.isOfThisRun(delivery.getSubjectId())) {
        charges.add(delivery);
      }
    }
    JobCheck.checkKey(
        recorder.header,
        records,
        TimeUnit.MICROSECONDS.toMillis(recorder.settledMicros),
        jobDeliveries);
    new JobEditCheck(records)
        .checkKey(names, TimeUnit.MICROSECONDS.toMillis(recorder.settledMicros));
    RunningSum usage = new RunningSum(records.getWrites(Kind.EVENT));
    UsageCheck.checkTotals(records, usage);
    // A key above the load's has only a job, and gets no request that could wake it.
    if (keyIndex < recorder.header.getKeyCount()) {
      recorder.stablePeriods.forEach(period -> UsageCheck.checkAvailability(records, period));
    }
    CreditCheck.checkKey(records);
    new InvoiceCheck(records).checkKey(recorder.header, usage, charges);
    PeriodCheck.checkKey(records);
    SettlementCheck.checkKey(
        recorder.header, records, deliveriesByKey.getOrDefault(keyIndex, List.of()));
  }
}
