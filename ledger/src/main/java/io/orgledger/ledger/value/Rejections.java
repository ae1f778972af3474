package io.orgledger.ledger.value;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;

/** The error codes that the ledger adds to the library's {@link ErrorCodes}. */
public final class Rejections {
  /** There is no invoice, job, delivery or entry with this id. */
  public static final String NOT_FOUND = "not_found";

  /** An invoice with this id exists. */
  public static final String ALREADY_EXISTS = "already_exists";

  /** The status of the invoice, job or delivery, or the feature level, forbids the operation. */
  public static final String INVALID_STATUS = "invalid_status";

  /**
   * A collection is too old to be resent, a run may already be billed, or a tiered price meets a
   * negative quantity. An operator must decide.
   */
  public static final String CONFIRMATION_REQUIRED = "confirmation_required";

  /** A transaction's condition, or the {@code min} or {@code max} of an addition, does not hold. */
  public static final String CONDITION_FAILED = "condition_failed";

  private Rejections() {}

  /** Refuses the second occurrence of {@code id} in an imported organization. */
  public static void checkUnique(boolean isFirst, String kind, String id) {
    if (!isFirst) {
      throw new RejectedException(
          ALREADY_EXISTS, kind + " " + InvalidInputException.quoteText(id) + " occurs twice");
    }
  }

  public static RejectedException newNotFound(String kind, String id) {
    return new RejectedException(
        NOT_FOUND, "there is no " + kind + " " + InvalidInputException.quoteText(id));
  }

  /** Rejects a request whose {@code field} has more than {@code maxCount} of {@code unit}. */
  public static void checkLimit(String field, long count, long maxCount, String unit) {
    if (count > maxCount) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          field + " may have at most " + maxCount + " " + unit + ", got " + count);
    }
  }
}
