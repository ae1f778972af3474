package io.orgledger.api;

/** The input or result of an operation that has none. Its codec is {@link Codec#EMPTY}. */
public enum Empty {
  /** The only value. */
  INSTANCE
}
