package io.orgledger.json;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;

/** A document that exceeds a limit of {@link JsonSyntax}. The message names the limit. */
public final class JsonLimitException extends RejectedException {
  private static final long serialVersionUID = 1;

  JsonLimitException(String message) {
    super(ErrorCodes.LIMIT_EXCEEDED, message);
  }
}
