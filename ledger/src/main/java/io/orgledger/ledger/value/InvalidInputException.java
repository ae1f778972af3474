package io.orgledger.ledger.value;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;

/** Input that breaks a documented rule. The message names the field and is shown to the client. */
public final class InvalidInputException extends RejectedException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_CODE_POINTS = 64;

  public InvalidInputException(String message) {
    super(ErrorCodes.INVALID, message);
  }

  /**
   * Reports that {@code field}, whose text is {@code actual}, does not meet {@code requirement}.
   */
  public InvalidInputException(String field, String requirement, String actual) {
    this(field + " must " + requirement + ", got " + quoteText(actual));
  }

  /** Quotes client text for an error message, truncated so that the message stays small. */
  public static String quoteText(String text) {
    if (text.codePointCount(0, text.length()) <= MAX_QUOTED_CODE_POINTS) {
      return '"' + text + '"';
    }
    return '"' + text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...\"";
  }
}
