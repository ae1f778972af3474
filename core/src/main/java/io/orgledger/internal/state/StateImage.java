package io.orgledger.internal.state;

import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ErasureMark;
import java.util.Collections;
import java.util.Iterator;

/**
 * The contents of a key to import, restore or preload. The iterators run on the protocol thread.
 *
 * @param version at least 1, and at least the version of every request
 * @param entries in any order; ascending order writes each page once
 * @param requests in any order; each keeps its version, and its 24 hours start again
 * @param oldRequests those whose 24 hours have passed, by ascending timestamp
 * @param requestFloorMillis the source's {@link KeyState#getRequestFloorMillis}, or 0
 * @param erasure the source's latest erasure, with the time of its start; version 0 for none
 * @param completedErasure the same erasure, with the time of its completion
 */
public record StateImage(
    long version,
    long nextDueMillis,
    Iterator<StateEntry> entries,
    Iterator<StoredRequest> requests,
    Iterator<StoredRequest> oldRequests,
    long requestFloorMillis,
    ErasureMark erasure,
    ErasureMark completedErasure) {
  /** Creates the image of a key without old requests that has never been erased. */
  public StateImage(
      long version,
      long nextDueMillis,
      Iterator<StateEntry> entries,
      Iterator<StoredRequest> requests,
      long requestFloorMillis) {
    this(
        version,
        nextDueMillis,
        entries,
        requests,
        Collections.emptyIterator(),
        requestFloorMillis,
        ErasureMark.getDefaultInstance(),
        ErasureMark.getDefaultInstance());
  }
}
