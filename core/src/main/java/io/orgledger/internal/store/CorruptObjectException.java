package io.orgledger.internal.store;

/** Stored bytes that are damaged, or that have a format version this release cannot read. */
public final class CorruptObjectException extends Exception {
  public CorruptObjectException(String objectName, String problem) {
    super("object " + objectName + ": " + problem);
  }
}
