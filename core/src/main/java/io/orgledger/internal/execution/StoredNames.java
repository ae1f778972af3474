package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Text;

/**
 * The namespaces within a key's sorted map. The library's entries start with U+0000 and a letter
 * below {@code u}. An application's name is stored unchanged, unless it is empty or starts with
 * U+0000: then it gets the prefix {@link #ESCAPE}, which preserves the order.
 */
final class StoredNames {
  /** The content hash of the import that created the key. It survives a clear. */
  static final String IMPORT_HASH = "\0a";

  /** Present while timers and outbox entries are paused. */
  static final String PAUSED = "\0b";

  static final String TIMER_QUEUE_PREFIX = "\0c";
  static final String OUTBOX_QUEUE_PREFIX = "\0d";
  static final String TIMER_DELAY_PREFIX = "\0e";
  static final String OUTBOX_DELAY_PREFIX = "\0f";
  static final String OUTBOX_PREFIX = "\0o";
  static final String TIMER_PREFIX = "\0t";

  private static final String ESCAPE = "\0u";

  private StoredNames() {}

  static String encodeEntryName(String name) {
    return name.isEmpty() || name.charAt(0) == 0 ? ESCAPE + name : name;
  }

  static String decodeEntryName(String storedName) {
    return storedName.charAt(0) == 0 ? storedName.substring(ESCAPE.length()) : storedName;
  }

  /** Returns the lowest name above all that start with one of the prefixes of this class. */
  static String getPrefixEnd(String prefix) {
    return "\0" + (char) (prefix.charAt(1) + 1);
  }

  /** Returns {@code name}, or rejects the request if it is malformed or too long. */
  static String checkName(String parameter, String name) {
    int byteCount = countBytes(parameter, name);
    if (byteCount == 0 || byteCount > Limits.MAX_NAME_BYTES) {
      throw new RejectedException(
          byteCount == 0 ? ErrorCodes.INVALID : ErrorCodes.LIMIT_EXCEEDED,
          Text.describeLengthViolation(parameter, byteCount, Limits.MAX_NAME_BYTES));
    }
    return name;
  }

  /** Returns a range bound of any length, or rejects the request if it is malformed. */
  static String checkBound(String bound) {
    countBytes("range bound", bound);
    return bound;
  }

  private static int countBytes(String parameter, String text) {
    try {
      return Text.countBytes(parameter, text);
    } catch (IllegalArgumentException e) {
      throw new RejectedException(ErrorCodes.INVALID, String.valueOf(e.getMessage()));
    }
  }
}
