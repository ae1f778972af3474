package io.orgledger.api;

import io.orgledger.internal.base.Text;

/**
 * What commands and queries have in common. Instances are immutable.
 *
 * <p>Only the name, the version and the encoded input travel to the key's holder, which runs its
 * own registered definition. Give an operation a new version when its input format changes.
 *
 * @param <I> the input type
 * @param <R> the result type
 */
public abstract sealed class Operation<I, R> permits Command, Query {
  private static final int MAX_OPERATION_NAME_BYTES = 128;
  private static final String RESERVED_PREFIX = "orgledger.";

  private final String name;
  private final int version;
  private final Codec<I> inputCodec;
  private final Codec<R> resultCodec;

  Operation(String name, int version, Codec<I> inputCodec, Codec<R> resultCodec) {
    if (version < 1) {
      throw new IllegalArgumentException("version must be positive, got " + version);
    }
    this.name = checkName(name);
    this.version = version;
    this.inputCodec = inputCodec;
    this.resultCodec = resultCodec;
  }

  /** Names appear in metric labels and log lines, so they need no escaping. */
  static String checkName(String name) {
    Text.checkIdentifier("name", name, MAX_OPERATION_NAME_BYTES);
    for (int index = 0; index < name.length(); index++) {
      char unit = name.charAt(index);
      if (!Character.isLetterOrDigit(unit) && "._-:/".indexOf(unit) < 0) {
        throw new IllegalArgumentException(
            "name must consist of letters, digits and ._-:/, got \"" + name + "\"");
      }
    }
    return name;
  }

  /** Returns the name: up to 128 bytes of letters, digits and {@code ._-:/}. */
  public final String getName() {
    return name;
  }

  /** Returns the version, which is at least 1. */
  public final int getVersion() {
    return version;
  }

  /** Returns the codec of the input. */
  public final Codec<I> getInputCodec() {
    return inputCodec;
  }

  /** Returns the codec of the result. */
  public final Codec<R> getResultCodec() {
    return resultCodec;
  }

  /** Returns whether the name starts with {@code orgledger.}, which only the library may use. */
  public final boolean isReserved() {
    return isReservedName(name);
  }

  static boolean isReservedName(String name) {
    return name.startsWith(RESERVED_PREFIX);
  }

  @Override
  public final String toString() {
    return name + " version " + version;
  }
}
