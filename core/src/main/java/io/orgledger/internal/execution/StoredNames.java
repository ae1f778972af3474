package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Namespace;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.state.UndoneRanges;
import org.jspecify.annotations.Nullable;

/**
 * The regions of a key's sorted map. Each prefix is U+0000 and a letter up to {@code u}. An
 * application's name has no prefix, unless it starts with U+0000 or is {@linkplain ContestedNames
 * contested}. {@link #ESCAPE} is the last prefix, so it preserves the order of such names.
 */
final class StoredNames {
  /** The content hash of the import that created the key. It survives a clear. */
  static final String IMPORT_HASH = "\0a";

  /** An encoded {@link ImportPosition}. Feature level 4. */
  static final String IMPORT_POSITION = "\0ap";

  /**
   * Present if a restore created the key, of which its holder may not have heard otherwise. The
   * value is the time of that restore in epoch milliseconds if it was lossy, and otherwise 0 or
   * empty. It survives a clear.
   */
  static final String RESTORED = "\0ar";

  /**
   * The version of the latest write that started an attempt or saved an answer of an internal
   * outbox. It survives a clear. It is stored at every feature level, since a holder can learn of a
   * rise late. Release 0.2.0 never reads it, and no export relies on it while that release runs.
   */
  static final String DELIVERY_VERSION = "\0av";

  /** The ranges of the versions that restores have undone. Feature level 3. */
  static final String UNDONE_VERSIONS = UndoneRanges.ENTRY_NAME;

  /** Present while timers and outbox entries are paused. */
  static final String PAUSED = "\0b";

  /** The value of {@link #PAUSED} from a restore until the first resume. It survives a clear. */
  static final ByteString RESTORE_PAUSE = ByteString.copyFromUtf8("r");

  static final String TIMER_QUEUE_PREFIX = "\0c";
  static final String SHARED_OUTBOX_QUEUE_PREFIX = "\0d";
  static final String TIMER_DELAY_PREFIX = "\0e";
  static final String OUTBOX_DELAY_PREFIX = "\0f";
  static final String OUTBOX_QUEUE_PREFIX = "\0g";
  static final String RANKED_TIMER_QUEUE_PREFIX = "\0h";
  static final String OUTBOX_PREFIX = "\0o";
  static final String OUTBOX_MESSAGE_PREFIX = "\0p";
  static final String TIMER_INPUT_PREFIX = "\0s";
  static final String TIMER_PREFIX = "\0t";

  static final Namespace LEDGER = new Namespace("ledger");
  static final Namespace MESSAGES = new Namespace("orgledger.messages");

  /** Short, because the name of a meter goes to the log with every event. */
  static final String LEDGER_PREFIX = "\0l";

  /** Followed by the name of any other namespace, and a slash. */
  static final String NAMESPACE_PREFIX = "\0n";

  /** The application's entries with contested names. */
  static final String CONTESTED_PREFIX = "\0r";

  private static final String ESCAPE = "\0u";

  private StoredNames() {}

  /** Validates {@code name}; a null {@code namespace} is the application's. */
  static String encodeEntryName(@Nullable Namespace namespace, String name) {
    checkName("entry name", name);
    if (namespace == null) {
      return ContestedNames.isContested(name)
          ? CONTESTED_PREFIX.concat(name)
          : escapeName(checkUnqualified("entry name", name));
    }
    return ContestedNames.isUsageHistory(name) && namespace.equals(LEDGER)
        ? name
        : getEntryPrefix(namespace).concat(name);
  }

  static String getEntryPrefix(@Nullable Namespace namespace) {
    if (namespace == null) {
      return CONTESTED_PREFIX;
    }
    return namespace.equals(LEDGER) ? LEDGER_PREFIX : NAMESPACE_PREFIX + namespace.name() + "/";
  }

  /** Returns the qualified name of an entry under the prefix of a namespace. */
  static String toQualifiedName(String storedName) {
    return storedName.startsWith(LEDGER_PREFIX)
        ? LEDGER.qualifyName(storedName.substring(LEDGER_PREFIX.length()))
        : Namespace.QUALIFIER_PREFIX + storedName.substring(NAMESPACE_PREFIX.length());
  }

  /**
   * Returns the qualified name of any stored entry, or null if it is the library's. A contested
   * name without a prefix counts as the application's.
   */
  static @Nullable String findQualifiedName(String storedName) {
    if (storedName.startsWith(LEDGER_PREFIX) || storedName.startsWith(NAMESPACE_PREFIX)) {
      return toQualifiedName(storedName);
    }
    if (storedName.startsWith(CONTESTED_PREFIX)) {
      return storedName.substring(CONTESTED_PREFIX.length());
    }
    return storedName.charAt(0) != 0 || storedName.startsWith(ESCAPE)
        ? unescapeName(storedName)
        : null;
  }

  /** Rejects a name of the application that an export could not tell from a namespace's. */
  static String checkUnqualified(String parameter, String name) {
    if (name.startsWith(Namespace.QUALIFIER_PREFIX)) {
      throw new RejectedException(
          ErrorCodes.INVALID, parameter + " must not start with U+0000 and \"orgledger/\"");
    }
    return name;
  }

  static String escapeName(String name) {
    return name.isEmpty() || name.charAt(0) == 0 ? ESCAPE + name : name;
  }

  static String unescapeName(String storedName) {
    return storedName.charAt(0) == 0 ? storedName.substring(ESCAPE.length()) : storedName;
  }

  /** Returns the lowest name above all that start with one of the prefixes of this class. */
  static String getPrefixEnd(String prefix) {
    int lastIndex = prefix.length() - 1;
    return prefix.substring(0, lastIndex) + (char) (prefix.charAt(lastIndex) + 1);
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

  /** Like {@link #checkName}, but the qualifier of a namespace does not count toward the limit. */
  static String checkQualifiedName(String parameter, String name) {
    if (name.startsWith(Namespace.QUALIFIER_PREFIX)
        && countBytes(parameter, name) > Limits.MAX_NAME_BYTES) {
      checkName(
          parameter, name.substring(name.indexOf('/', Namespace.QUALIFIER_PREFIX.length()) + 1));
      return name;
    }
    return checkName(parameter, name);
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
