package io.orgledger.internal.requestid;

import io.orgledger.internal.page.StoredRequest;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Removes the results that precede an unrecorded erasure from one key of a format 1 export. See
 * journal/bugs/fixed/operations/format1-export-restores-erased-answer.md.
 */
public final class Format1ResultFilter {
  /** Format 1 flushed over 8 KiB of ids at once, so no run had only an erase request. */
  private static final int MIN_DROPPED_VERSION_COUNT = 2;

  private final LongStream.Builder versions = LongStream.builder();
  private long lastErasedVersion;

  /** The import continues the erasure of this version, which removes the earlier results. */
  private long eraseRequestVersion;

  /** {@code isErased} means that the key no longer has what the result describes. */
  public void addRequest(StoredRequest request, boolean isErased) {
    versions.add(request.version());
    if (isErased) {
      lastErasedVersion = Math.max(lastErasedVersion, request.version());
    }
    if (request.requestHash() == Format1ErasureSearch.ERASE_REQUEST_HASH) {
      eraseRequestVersion = Math.max(eraseRequestVersion, request.version());
    }
  }

  /** Returns the function that maps each added request to the one to store. Call it once. */
  public UnaryOperator<StoredRequest> createMapper(long keyVersion) {
    long laterIdCount = versions.build().filter(version -> version > lastErasedVersion).count();
    if (keyVersion - lastErasedVersion - laterIdCount < MIN_DROPPED_VERSION_COUNT) {
      // No run was dropped: the erase request is present, or an application cleared the key.
      return UnaryOperator.identity();
    }
    // Format 1 stored no rejections, so those are from the key that the import replaces.
    return request ->
        request.version() <= lastErasedVersion
                && request.version() > eraseRequestVersion
                && !request.rejected()
            ? request.markResultRemoved()
            : request;
  }
}
