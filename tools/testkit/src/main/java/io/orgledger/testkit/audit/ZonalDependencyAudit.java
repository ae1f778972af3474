package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Checks that no archive, head or custody depends on what only zonal buckets have (rule 64). */
final class ZonalDependencyAudit {
  private final Map<String, List<ZonalRecord>> zonalRecordsByKey = new HashMap<>();
  private final Map<String, Long> regionalRoundsByKey = new HashMap<>();

  /** A listing of {@code round}, with the writes in {@code (afterVersion, lastVersion]}. */
  record ZonalRecord(
      long logId, long batchNumber, long round, long afterVersion, long lastVersion) {}

  void addZonalRecord(String key, ZonalRecord record) {
    zonalRecordsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(record);
  }

  void addRegionalRound(String key, long round) {
    regionalRoundsByKey.merge(key, round, Math::max);
  }

  /** Records that a root of {@code logId} has the batches up to {@code lastBatch}. */
  void addRoot(long logId, long lastBatch) {
    Predicate<ZonalRecord> isInRoot =
        record -> record.logId() == logId && record.batchNumber() <= lastBatch;
    zonalRecordsByKey.forEach(
        (key, records) -> {
          records.stream()
              .filter(isInRoot)
              .forEach(record -> addRegionalRound(key, record.round()));
          records.removeIf(isInRoot);
        });
    zonalRecordsByKey.values().removeIf(List::isEmpty);
  }

  boolean isOnlyZonal(String key, long version) {
    return hasZonalRecord(
        key, record -> record.afterVersion() < version && version <= record.lastVersion());
  }

  void auditArchivedRecord(String key, long version) {
    check(
        !isOnlyZonal(key, version),
        "rule 64: key=%s: version %d is archived, but only zonal buckets have it",
        key,
        version);
  }

  void auditHeadVersion(String key, long version) {
    check(
        !isOnlyZonal(key, version),
        "rule 64: key=%s: a head has version %d, but only zonal buckets have its record",
        key,
        version);
  }

  void auditReservedStart(String key, long version) {
    check(
        !isOnlyZonal(key, version),
        "rule 64: key=%s: a reserved round continues version %d, but only zonal buckets have it",
        key,
        version);
  }

  /** The log of the custody loses a later acquire of its own only together with this drop. */
  void auditEndOfCustody(String key, long round, long custodianLogId) {
    check(
        regionalRoundsByKey.getOrDefault(key, 0L) > round
            || hasZonalRecord(
                key, record -> record.logId() == custodianLogId && record.round() > round),
        "rule 64: key=%s: the custody of round %d ends, but only zonal buckets list a higher one",
        key,
        round);
  }

  private boolean hasZonalRecord(String key, Predicate<ZonalRecord> filter) {
    return zonalRecordsByKey.getOrDefault(key, List.of()).stream().anyMatch(filter);
  }
}
