package io.orgledger.testkit.simulation;

import java.util.Locale;

/** Why a replica sends a store request. Each cause includes its retries, hedges and reads. */
public enum RequestCause {
  /** Slots of a commit stream: segments, tombstones and their listings. */
  SEGMENTS(false),
  SLOT_RESERVATIONS(false),
  ZONAL_MARKERS(false),
  /** Roots of an attached log that follow the previous root by the root interval. */
  PERIODIC_ROOTS(false),
  /** Roots that save writes in place of a stream, change an attachment, or seal a log. */
  FALLBACK_ROOTS(false),
  ROOT_READS(false),
  /** Spills and merges of a log, and the reads of a recovery. */
  RUNS(false),
  RUN_PLACEHOLDERS(false),
  /** Members, generations, the challenge, the quarantine list and the cluster's record. */
  MEMBERSHIP(false),
  CLOCK(false),
  /** Interval objects and the partitions of the change history. */
  HISTORY(false),
  /** Head puts that keep the round. */
  CHECKPOINTS(true),
  /** Flushes and merges of request ids. */
  ID_PAGES(true),
  ENTRY_PAGES(true),
  PAGE_PLACEHOLDERS(true),
  PAGE_READS(true),
  /** The listings that find unreachable pages. */
  PAGE_COLLECTION(true),
  /** Head puts that start a round, and all reads of heads. */
  MOVES(true),
  CREATION_MARKERS(true);

  private final boolean perKey;

  RequestCause(boolean perKey) {
    this.perKey = perKey;
  }

  /** Returns whether the requests are for the objects of one key, and not of a log or the fleet. */
  public boolean isPerKey() {
    return perKey;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
