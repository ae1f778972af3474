package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeRecord;
import java.util.List;

/**
 * The outcome of a read of the history. No outcome has records with a gap that it does not name.
 */
public sealed interface ArchiveResult {
  /**
   * Consecutive records of one key, from the start of the range.
   *
   * @param isComplete whether the range has no further record; otherwise read on after the last
   */
  record KeyRecords(List<ChangeRecord> records, boolean isComplete) implements ArchiveResult {}

  /**
   * Records of a partition, in the order of versions for each key. Empty if none is closed.
   *
   * @param cursor where the next read continues
   * @param hasMore whether that read can return closed records at once
   */
  record PartitionRecords(List<ChangeRecord> records, PartitionCursor cursor, boolean hasMore)
      implements ArchiveResult {}

  /** The next record is saved, but later than {@code closedTime}. Retry in a few seconds. */
  record NotArchived(long closedTime) implements ArchiveResult {}

  /**
   * The archive lacks a record of the range for good.
   *
   * @param nextVersion the key's first version after the gap that may have a record; 0 for a
   *     partition
   */
  record Gap(Cause cause, long nextVersion, String reason) implements ArchiveResult {}

  /** Why the archive lacks a record. */
  enum Cause {
    /** The record was before the retention. */
    EXPIRED,
    ERASED,
    /** An import made the version, or a replica that kept no history. */
    NOT_RECORDED
  }

  /** An object of the archive is damaged or missing. */
  record Corrupt(String reason) implements ArchiveResult {}
}
