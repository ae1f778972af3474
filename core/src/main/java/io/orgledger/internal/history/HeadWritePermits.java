package io.orgledger.internal.history;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides whether the successors of one log's rounds may save writes in their heads, which a
 * standby would not get (safety rule 53). A successor may be fenced and know of no standby, so the
 * permit is part of its evidence: an offer of this log, or this log's sealed root.
 *
 * <p>The root has the permit as long as an offer with one is outstanding. So once a stored root
 * lacks it, no head put with writes can follow a round of this log.
 */
public final class HeadWritePermits {
  private final BooleanSupplier isAllowed;
  private final Consumer<Runnable> commitRoot;
  private boolean isInNextRoot;
  private boolean isInSavedRoot;
  private boolean isClosing;
  private int grantCount;

  /** {@code commitRoot} runs its argument once a root is saved that was built after the call. */
  HeadWritePermits(BooleanSupplier isAllowed, Consumer<Runnable> commitRoot) {
    this.isAllowed = isAllowed;
    this.commitRoot = commitRoot;
  }

  /** Commits a root if the saved one is outdated. */
  void updateRoot() {
    boolean isExpected = grantCount > 0 || (!isClosing && isAllowed.getAsBoolean());
    if (isExpected != isInNextRoot && isInNextRoot == isInSavedRoot) {
      isInNextRoot = isExpected;
      commitRoot.accept(() -> isInSavedRoot = isExpected);
    }
  }

  /** Precedes the last commit, so that a stopped fleet does not block the copy to a new standby. */
  public void close() {
    isClosing = true;
    updateRoot();
  }

  boolean isInNextRoot() {
    return isInNextRoot;
  }

  /** Returns whether neither the stored root nor one in flight has the permit. */
  boolean isRevoked() {
    return !isInNextRoot && !isInSavedRoot;
  }

  /**
   * Returns whether the offers of a released round may have the permit, until {@link #endGrant}.
   */
  public boolean tryGrant() {
    boolean isGranted = isInNextRoot && isInSavedRoot && isAllowed.getAsBoolean();
    grantCount += isGranted ? 1 : 0;
    return isGranted;
  }

  /** Notes that a later round has replaced the head of a round with a permit. */
  public void endGrant() {
    grantCount--;
  }
}
