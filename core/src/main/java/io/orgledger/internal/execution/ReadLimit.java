package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.page.PagePins;

/**
 * Rejects a run whose pages or copies cannot be in memory together, which no retry would change.
 */
final class ReadLimit {
  private ReadLimit() {}

  static void checkPages(PagePins pins) {
    if (!pins.tryFitLimit()) {
      throw createRejection(pins);
    }
  }

  /** Checks the bytes that one listing copies. Cached pages and logged writes are in no pin. */
  static void checkCopies(PagePins pins, long byteCount) {
    if (byteCount > pins.getLimitBytes()) {
      throw createRejection(pins);
    }
  }

  private static RejectedException createRejection(PagePins pins) {
    return new RejectedException(
        ErrorCodes.LIMIT_EXCEEDED,
        "the request reads more than "
            + pins.getLimitBytes()
            + " bytes of its key; read less at a time, or raise -Xmx");
  }
}
