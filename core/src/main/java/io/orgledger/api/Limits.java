package io.orgledger.api;

/**
 * Size limits. Text is measured in UTF-8 bytes, and must not contain unpaired surrogates. A request
 * past a limit is rejected with {@link ErrorCodes#LIMIT_EXCEEDED} and changes no entry.
 */
public final class Limits {
  /** Length of a key. */
  public static final int MAX_KEY_BYTES = 255;

  /** The prefix of the keys that orgledger uses itself. No other key may start with it. */
  public static final String RESERVED_KEY_PREFIX = "\0orgledger/due/";

  /** Length of an entry name, request id, timer id or outbox entry id. */
  public static final int MAX_NAME_BYTES = 1024;

  /** Size of one entry value, timer input or outbox message. */
  public static final int MAX_VALUE_BYTES = 8 << 20;

  /** Encoded input of a command or query. */
  public static final int MAX_INPUT_BYTES = 12 << 20;

  /** Sum of the names and values that one command writes. */
  public static final int MAX_WRITE_BYTES = 16 << 20;

  /** Encoded result of a command, which is stored with its request id. */
  public static final int MAX_COMMAND_RESULT_BYTES = 1 << 20;

  /** Encoded result of a query through a replica. */
  public static final int MAX_QUERY_RESULT_BYTES = 12 << 20;

  /** Estimated size of all entries of one key. Writes that do not grow the state stay possible. */
  public static final long MAX_STATE_BYTES = 256L << 20;

  /** The keys from which one key ever receives messages. It rejects those of further senders. */
  public static final int MAX_SENDER_COUNT = 100_000;

  private Limits() {}
}
