package io.orgledger.internal.state;

import java.util.Comparator;

/** The order and size of entry names, computed without encoding them. */
public final class EntryNames {
  /** The order of the names' UTF-8 bytes, which is also that of their code points. */
  public static final Comparator<String> ORDER = EntryNames::compare;

  private EntryNames() {}

  static int compare(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) {
      char leftChar = left.charAt(index);
      char rightChar = right.charAt(index);
      if (leftChar != rightChar) {
        return getRank(leftChar) - getRank(rightChar);
      }
    }
    return left.length() - right.length();
  }

  /** Surrogates encode the code points above U+FFFF, so they sort after U+E000 to U+FFFF. */
  private static int getRank(char unit) {
    return Character.isSurrogate(unit) ? unit + Character.MIN_SUPPLEMENTARY_CODE_POINT : unit;
  }

  /** Returns -1 if {@code name} has an unpaired surrogate, which UTF-8 cannot encode. */
  static int getUtf8Length(String name) {
    int length = 0;
    int index = 0;
    while (index < name.length()) {
      int codePoint = name.codePointAt(index);
      index += Character.charCount(codePoint);
      if (codePoint < 0x800) {
        length += codePoint < 0x80 ? 1 : 2;
      } else if (Character.isSupplementaryCodePoint(codePoint)) {
        length += 4;
      } else if (Character.isSurrogate((char) codePoint)) {
        return -1;
      } else {
        length += 3;
      }
    }
    return length;
  }
}
