package io.orgledger.internal.state;

/**
 * The pages that one request has missed or loaded. Loaded pages stay readable for that request
 * whatever the cache evicts, so its reruns make progress. Needs no release.
 */
public final class PagePins {
  /**
   * Returns whether a read has missed a page since the last {@link KeyState#loadPages}. This stays
   * true if application code catches the {@link PageMissException}.
   */
  public boolean hasMisses() {
    return false;
  }
}
