package io.orgledger.testkit.load;

import java.time.Instant;

/** One usage event, shared by its retries and duplicates. Confined to its worker's thread. */
public final class Event {
  public final String id;
  public final int keyIndex;
  public final String meter;
  public final int quantity;
  public final Instant timestamp;

  /** A JSON object, or empty. */
  final String properties;

  /** Whether an answer said that the event is saved. */
  boolean isAcknowledged;

  /** Whether an attempt had an unknown outcome before any acknowledgement. */
  boolean isUncertain;

  /** The version of the first {@code saved} answer, or 0. */
  long savedVersion;

  Event(String id, int keyIndex, String meter, int quantity, Instant timestamp, String properties) {
    this.properties = properties;
    this.id = id;
    this.keyIndex = keyIndex;
    this.meter = meter;
    this.quantity = quantity;
    this.timestamp = timestamp;
  }
}
