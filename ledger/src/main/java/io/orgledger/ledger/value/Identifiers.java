package io.orgledger.ledger.value;

import io.orgledger.api.Limits;

/** Validates names chosen by clients: any Unicode text of 1 to 255 bytes, compared exactly. */
public final class Identifiers {
  public static final int MAX_BYTES = 255;

  private Identifiers() {}

  /** Returns {@code text}, or throws {@link InvalidInputException}. */
  public static String checkIdentifier(String field, String text) {
    if (text.isEmpty()) {
      throw new InvalidInputException(field + " must not be empty");
    }
    return checkText(field, text, MAX_BYTES);
  }

  /** Like {@link #checkIdentifier}, for the name of an organization. */
  public static String checkOrg(String field, String text) {
    if (text.startsWith(Limits.RESERVED_KEY_PREFIX)) {
      throw new InvalidInputException(field + " must not start with U+0000 and \"orgledger/due/\"");
    }
    return checkIdentifier(field, text);
  }

  /** Returns {@code text} if UTF-8 can encode it without loss in at most {@code maxBytes}. */
  public static String checkText(String field, String text, int maxBytes) {
    int byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (unit < 0x80) {
        continue;
      }
      byteCount += unit < 0x800 ? 1 : 2;
      if (Character.isSurrogate(unit)) {
        // UTF-8 would turn an unpaired surrogate into '?', and so merge distinct identifiers.
        if (++index == text.length() || !Character.isSurrogatePair(unit, text.charAt(index))) {
          throw new InvalidInputException(field + " must not contain an unpaired surrogate");
        }
      }
    }
    if (byteCount > maxBytes) {
      throw new InvalidInputException(
          field + " must have at most " + maxBytes + " bytes in UTF-8, got " + byteCount);
    }
    return text;
  }
}
