package io.orgledger.internal.page;

import java.util.Comparator;

/** The order of entry names, computed without encoding them. */
public final class EntryNames {
  /** The order of the names' UTF-8 bytes, which is also that of their code points. */
  public static final Comparator<String> ORDER = EntryNames::compare;

  private EntryNames() {}

  public static int compare(String left, String right) {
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
}
