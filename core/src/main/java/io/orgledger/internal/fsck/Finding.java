package io.orgledger.internal.fsck;

/** One object that is damaged, or that nothing references. */
public record Finding(Kind kind, String objectName, String detail) {
  /** What is wrong with the object. */
  public enum Kind {
    /** Another object references it, but it does not exist. */
    MISSING,
    CORRUPT,
    /** An intact head whose key cannot be replayed from its log. */
    UNREADABLE,
    /** Garbage that safety rule 12 lets anyone delete. */
    COLLECTABLE,
    /** Nothing references it now, but a running writer may be about to. */
    UNREFERENCED;

    public boolean isDamage() {
      return this != COLLECTABLE && this != UNREFERENCED;
    }
  }
}
