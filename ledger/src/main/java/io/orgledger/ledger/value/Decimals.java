package io.orgledger.ledger.value;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Exact decimals. {@link BigDecimal} computes in a {@code long} up to 18 digits and switches to
 * arbitrary precision beyond, so it serves both the hot path and the large values.
 */
public final class Decimals {
  /** The most digits that an input may have on each side of the decimal point. */
  public static final int MAX_DIGITS = 38;

  /** The longest accepted spelling, checked first because parsing is quadratic in the length. */
  public static final int MAX_TEXT_LENGTH = 128;

  private Decimals() {}

  /**
   * Parses {@code text}, such as {@code 3}, {@code -0.25} or {@code 1e6}, to its canonical form.
   */
  public static BigDecimal parseDecimal(String field, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw newDigitLimitError(field, text);
    }
    try {
      return checkDecimal(field, new BigDecimal(text.strip()));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InvalidInputException(
          field, "be a decimal number such as 3 or -0.25, without digit grouping", text);
    }
  }

  /** Returns the canonical form of the input {@code value}, if it is within the digit limits. */
  public static BigDecimal checkDecimal(String field, BigDecimal value) {
    BigDecimal stripped = value.scale() == 0 ? value : value.stripTrailingZeros();
    if (stripped.scale() > MAX_DIGITS
        || (long) stripped.precision() - stripped.scale() > MAX_DIGITS) {
      throw newDigitLimitError(field, value.toString());
    }
    return normalizeDecimal(stripped);
  }

  /** Returns the form with the lowest scale that is not negative, so equal values encode alike. */
  public static BigDecimal normalizeDecimal(BigDecimal value) {
    BigDecimal stripped = value.scale() > 0 ? value.stripTrailingZeros() : value;
    return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
  }

  public static String formatDecimal(BigDecimal value) {
    return normalizeDecimal(value).toPlainString();
  }

  private static InvalidInputException newDigitLimitError(String field, String text) {
    return new InvalidInputException(
        field, "have at most " + MAX_DIGITS + " digits on each side of the decimal point", text);
  }

  /** Rounds {@code value} to minor units, or rejects it if they do not fit 64 bits. */
  public static long toAmount(String description, BigDecimal value) {
    try {
      return value.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
    } catch (ArithmeticException e) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          description + " is " + value.toPlainString() + ", which does not fit 64 bits");
    }
  }
}
