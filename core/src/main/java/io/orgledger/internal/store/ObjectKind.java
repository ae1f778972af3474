package io.orgledger.internal.store;

/** The role of an object, which decides how the store stack treats its requests. */
public enum ObjectKind {
  HEAD,
  CREATION_MARKER,
  PAGE,
  ROOT,
  RUN,
  /** A segment or tombstone of a commit stream. */
  SLOT,
  /** Shows that a zonal bucket has lost nothing since a stream writer put it there. */
  ZONAL_MARKER,
  /** Another object of a log, or the prefix of a listing of its objects. */
  LOG_OTHER,
  PEER_KEY,
  /** A temporary object of a start-up or health probe, without users' content. */
  PROBE,
  OTHER;

  /** Classifies an object's name or the prefix of a listing, without validating it. */
  public static ObjectKind fromName(String name) {
    if (name.startsWith(ObjectNames.PROBE_PREFIX) || name.endsWith(ObjectNames.PROBE_SUFFIX)) {
      return PROBE;
    }
    if (name.startsWith(ObjectNames.LOG_PREFIX)) {
      return classifyLogObject(name);
    }
    if (name.startsWith(ObjectNames.HEAD_PREFIX)) {
      return HEAD;
    }
    if (name.startsWith(ObjectNames.CREATION_MARKER_PREFIX)) {
      return CREATION_MARKER;
    }
    if (name.startsWith(ObjectNames.PAGE_PREFIX)) {
      return PAGE;
    }
    return name.startsWith(ObjectNames.PEER_KEY_PREFIX) ? PEER_KEY : OTHER;
  }

  private static ObjectKind classifyLogObject(String name) {
    if (ObjectNames.isRootName(name)) {
      return ROOT;
    }
    int startIndex = name.lastIndexOf('/') + 1;
    if (name.startsWith(ObjectNames.SLOT_FILE_PREFIX, startIndex)) {
      return SLOT;
    }
    if (name.startsWith(ZonalNames.MARKER_FILE_PREFIX, startIndex)) {
      return ZONAL_MARKER;
    }
    return name.startsWith(ObjectNames.RUN_FILE_PREFIX, startIndex) ? RUN : LOG_OTHER;
  }

  /** Returns whether keys or logs wait for objects of this kind. */
  boolean holdsState() {
    return this != PEER_KEY && this != PROBE && this != OTHER;
  }
}
