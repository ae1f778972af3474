package io.orgledger.internal.page;

/**
 * The sizes of the paged state. Replicas of one bucket may use different values.
 *
 * @param cacheBytes heap for the pages and filters of all keys
 * @param headBufferBytes the largest buffer that a checkpoint leaves in the head
 * @param pageBytes target size of a tree page; a value above half of it gets its own page
 * @param idBlockCount request ids in a block, the unit of an index read
 * @param idPageCount request ids in an index page, the unit of an index write and of a filter
 * @param maxStateBytes limit of the total size of a key's entries
 * @param collectionPeriod one in this many rounds lists the key's pages to delete unreachable ones
 */
public record StateSettings(
    long cacheBytes,
    int headBufferBytes,
    int pageBytes,
    int idBlockCount,
    int idPageCount,
    long maxStateBytes,
    int collectionPeriod) {
  public static final int MAX_NAME_BYTES = 2048;
  public static final int MAX_VALUE_BYTES = 8 << 20;
  public static final int MAX_RESULT_BYTES = 1 << 20;

  /** Half of the usual body limit of a proxy. A larger write may not fit the store. */
  public static final int LARGE_WRITE_BYTES = 512 << 10;

  /** A head that carries more writes is checkpointed at once, or every load would read them. */
  public static final int MAX_CARRIED_BYTES = 1 << 20;

  /** A request id's record has 47 bits for the version. */
  public static final long MAX_VERSION = (1L << 47) - 1;

  /** For a heap of 512 MB; journal/decisions/state/paged-state.md has the measurements. */
  public static final StateSettings DEFAULT =
      new StateSettings(170L << 20, 16 << 10, 64 << 10, 256, 64 << 10, 256L << 20, 16);

  /** Makes flushes, splits, merges, evictions and collections happen within a few writes. */
  public static final StateSettings TINY = new StateSettings(4096, 192, 128, 2, 32, 256L << 20, 2);

  public StateSettings {
    if (cacheBytes < 0
        || headBufferBytes < 0
        || pageBytes < 1
        || idBlockCount < 1
        || idPageCount < idBlockCount
        || maxStateBytes < 1
        || collectionPeriod < 1) {
      throw new IllegalArgumentException(
          "cacheBytes and headBufferBytes must not be negative, other state settings must be"
              + " positive, and idPageCount must be at least idBlockCount");
    }
  }

  /** Returns the size of a run of ids below which a further run costs more than it saves. */
  public long getSmallRunBytes() {
    return (long) idPageCount * IdRecords.RECORD_BYTES / 4;
  }

  public StateSettings withCacheBytes(long bytes) {
    return new StateSettings(
        bytes,
        headBufferBytes,
        pageBytes,
        idBlockCount,
        idPageCount,
        maxStateBytes,
        collectionPeriod);
  }

  public StateSettings withHeadBufferBytes(int bytes) {
    return new StateSettings(
        cacheBytes, bytes, pageBytes, idBlockCount, idPageCount, maxStateBytes, collectionPeriod);
  }
}
