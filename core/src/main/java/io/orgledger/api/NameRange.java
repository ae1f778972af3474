package io.orgledger.api;

import io.orgledger.internal.base.Text;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A half-open range of names. Names sort by their UTF-8 bytes, which is code point order.
 *
 * @param from the lowest name in the range; the empty string for no lower bound
 * @param to the lowest name above the range; null for no upper bound
 */
public record NameRange(String from, @Nullable String to) {
  /** All names. */
  public static final NameRange ALL = new NameRange("", null);

  /** Returns the names that start with {@code prefix}. */
  public static NameRange ofPrefix(String prefix) {
    int end = prefix.length();
    while (end > 0) {
      int last = prefix.codePointBefore(end);
      end -= Character.charCount(last);
      if (last < Character.MAX_CODE_POINT) {
        int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
        return new NameRange(prefix, prefix.substring(0, end) + Character.toString(next));
      }
    }
    return new NameRange(prefix, null);
  }

  /** Returns the part of this range above {@code name}: the next page of a forward scan. */
  public NameRange after(String name) {
    return compareNames(name, from) < 0 ? this : new NameRange(name + '\0', to);
  }

  /** Returns the part of this range below {@code name}: the next page of a reverse scan. */
  public NameRange before(String name) {
    return to != null && compareNames(to, name) <= 0 ? this : new NameRange(from, name);
  }

  private static int compareNames(String left, String right) {
    return Arrays.compareUnsigned(Text.encode("name", left), Text.encode("name", right));
  }
}
