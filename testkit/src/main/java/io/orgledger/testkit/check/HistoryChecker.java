package io.orgledger.testkit.check;

import io.orgledger.ledger.value.Rejections;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Header;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs all checks on the files of one run. Recorders have disjoint keys and every check concerns
 * one key, so files are checked one by one, and a large file in several passes over its keys.
 */
public final class HistoryChecker {
  /** Generous: a decoded attempt with its write and the checks' arrays takes about 300 bytes. */
  private static final int HEAP_BYTES_PER_ATTEMPT = 800;

  private static final Map<Kind, String> EXPECTED_REJECTIONS =
      Map.of(
          Kind.INVOICE, Rejections.ALREADY_EXISTS, Kind.TRANSACTION, Rejections.CONDITION_FAILED);

  private final Findings findings = new Findings();
  private final Map<Integer, List<WebhookDelivery>> deliveriesByKey = new HashMap<>();
  private final List<HistorySummary> recorders = new ArrayList<>();
  private @Nullable AuditCheck audit;
  private long uncertainWriteCount;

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

  static CheckResult checkRun(List<Path> files, @Nullable Path auditDirectory, long attemptsPerPass)
      throws IOException {
    var checker = new HistoryChecker();
    checker.summarizeFiles(files, /* partial= */ false);
    return checker.checkRecorders(auditDirectory, attemptsPerPass);
  }

  private void summarizeFiles(List<Path> files, boolean partial) throws IOException {
    for (Path file : files) {
      var summary = new HistorySummary(file);
      summary.processFailures.forEach(text -> findings.addViolation(Property.RUN_HEALTH, text));
      for (WebhookDelivery delivery : summary.deliveries) {
        deliveriesByKey
            .computeIfAbsent(delivery.getKeyIndex(), k -> new ArrayList<>())
            .add(delivery);
      }
      if (summary.isRecorder()) {
        recorders.add(summary);
      }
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
    HistoryReader.readRecords(
        recorder.file,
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

  private void checkKey(HistorySummary recorder, int keyIndex, KeyRecords records) {
    if (records.finalStates.isEmpty()) {
      records.addViolation(Property.DURABILITY, "the history has no final store read");
      return;
    }
    uncertainWriteCount += records.getWrites().stream().filter(RecordedWrite::isUncertain).count();
    for (Attempt attempt : records.attempts) {
      if (attempt.getOutcome() == Outcome.REJECTED
          && !attempt.getErrorCode().equals(EXPECTED_REJECTIONS.get(attempt.getKind()))) {
        records.addViolation(Property.RUN_HEALTH, "a valid request got %s", attempt);
      }
    }
    OrderCheck.checkKey(records);
    if (audit != null) {
      audit.checkKey(records);
    }
    RunNames names = new RunNames(recorder.header.getMeter());
    List<WebhookDelivery> deliveries =
        deliveriesByKey.getOrDefault(keyIndex, List.of()).stream()
            .filter(delivery -> names.isOfThisRun(delivery.getSubjectId()))
            .toList();
    if (keyIndex >= recorder.header.getKeyCount()) {
      JobCheck.checkKey(
          records, TimeUnit.MICROSECONDS.toMillis(recorder.settledMicros), deliveries);
      return;
    }
    RunningSum usage = new RunningSum(records.getWrites(Kind.EVENT));
    UsageCheck.checkTotals(records, usage);
    recorder.stablePeriods.forEach(period -> UsageCheck.checkAvailability(records, period));
    CreditCheck.checkKey(records);
    new InvoiceCheck(records).checkKey(recorder.header, usage, deliveries);
  }
}
