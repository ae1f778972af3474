package io.orgledger.internal.store;

/**
 * What the store stack knows of a request. It is equal for all attempts of one operation.
 *
 * @param name the object, the prefix of a listing, or the first object of a deletion
 */
public record StoreRequest(Method method, String name, ObjectKind kind) {
  /** The operations of {@link ObjectStore}. */
  public enum Method {
    GET,
    PUT,
    LIST,
    DELETE
  }

  public static StoreRequest of(Method method, String name) {
    return new StoreRequest(method, name, ObjectKind.fromName(name));
  }

  /** A root that stops advancing gets its replica sealed, and a group waits for each segment. */
  public boolean isCommit() {
    return method == Method.PUT && (kind == ObjectKind.ROOT || kind == ObjectKind.SLOT);
  }

  /**
   * Returns whether the result overtakes the protocol thread's queued events. A peer handshake, and
   * so the first ping of a connection, waits for the read of a peer key, and a zonal slot can wait
   * for the read of a marker. The reads of a seal must not queue behind the prefetches that wait
   * for that seal.
   */
  public boolean hasUrgentCallback() {
    return (method != Method.DELETE && (kind == ObjectKind.ROOT || kind == ObjectKind.SLOT))
        || (method == Method.GET
            && (kind == ObjectKind.PEER_KEY || kind == ObjectKind.ZONAL_MARKER));
  }

  /**
   * Returns whether this may be a step of a recovery or a takeover. Each of those makes several
   * requests in sequence, so its results precede the queued events too, but not the urgent ones
   * (journal/decisions/ownership/saturated-survivors.md).
   */
  public boolean isFailoverStep() {
    return switch (kind) {
      case HEAD -> method != Method.DELETE;
      case RUN, CREATION_MARKER -> method == Method.GET;
      case ROOT, SLOT, PAGE, ZONAL_MARKER, LOG_OTHER, PEER_KEY, PROBE, OTHER -> false;
    };
  }
}
