package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.page.PagePins;

/** Rejects a run whose pages cannot be in memory together, which no retry would change. */
final class ReadLimit {
  private ReadLimit() {}

  static void checkPages(PagePins pins) {
    if (!pins.tryFitLimit()) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "the request reads more than "
              + pins.getLimitBytes()
              + " bytes of its key; read less at a time, or raise -Xmx");
    }
  }
}
