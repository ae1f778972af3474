package io.orgledger.server.endpoint;

import io.orgledger.api.ErrorCodes;
import io.orgledger.ledger.value.Rejections;

/** The HTTP status of each rejection code. */
final class RejectionStatuses {
  private RejectionStatuses() {}

  static int getStatus(String code) {
    return switch (code) {
      case ErrorCodes.INVALID -> 400;
      case Rejections.NOT_FOUND -> 404;
      case ErrorCodes.HISTORY_UNAVAILABLE -> 410;
      case ErrorCodes.ID_CONFLICT, ErrorCodes.LIMIT_EXCEEDED -> 422;
      case ErrorCodes.COMMAND_FAILED -> 500;
      case ErrorCodes.UNAVAILABLE -> 503;
      default -> 409;
    };
  }
}
