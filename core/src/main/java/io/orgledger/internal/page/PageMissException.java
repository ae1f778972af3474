package io.orgledger.internal.page;

/**
 * Aborts a read that needs pages, which are recorded in its {@link PagePins}. Has no stack trace.
 */
public final class PageMissException extends RuntimeException {
  public PageMissException() {
    super("a page is not in memory; the operation runs again after the load", null, false, false);
  }
}
