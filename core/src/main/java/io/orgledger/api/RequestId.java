package io.orgledger.api;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.base.Text;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a write within its key, so that a retry is applied once. Ids are compared by a 96-bit
 * fingerprint of their text. Only the change history keeps the text itself.
 *
 * <p>An id is matched for 24 hours after its write, whatever the timestamps. With the same
 * timestamp it is matched for 35 days from that timestamp, and then rejected with {@link
 * ErrorCodes#OUTSIDE_WINDOW}, so it is never applied twice; that answer does not say whether the
 * first attempt was saved. A retry must repeat the timestamp: after 24 hours, the id with another
 * one can be applied, and is then listed in {@link IdCollisions}.
 *
 * @param fingerprintHigh the first 64 bits of the fingerprint
 * @param fingerprintLow the other 32 bits
 * @param timestampMillis when the request originated, in epoch milliseconds, or null
 * @param text the id's text if it is known; not part of {@link #equals}
 */
public record RequestId(
    long fingerprintHigh,
    int fingerprintLow,
    @Nullable Long timestampMillis,
    @Nullable String text) {
  /** Creates an id whose text is unknown. */
  public RequestId(long fingerprintHigh, int fingerprintLow, @Nullable Long timestampMillis) {
    this(fingerprintHigh, fingerprintLow, timestampMillis, null);
  }

  /**
   * Returns an id that is remembered for 24 hours. A later retry is applied again.
   *
   * @throws IllegalArgumentException if {@code id} is empty, too long, or not well-formed Unicode
   */
  public static RequestId of(String id) {
    return computeFingerprint(id, null);
  }

  /**
   * Returns an id with the time at which the request originated, which may be up to 35 days ago and
   * up to one hour ahead.
   *
   * @throws IllegalArgumentException if {@code id} is empty, too long, or not well-formed Unicode
   */
  public static RequestId of(String id, Instant timestamp) {
    return of(id, timestamp.toEpochMilli());
  }

  /** Like {@link #of(String, Instant)}, with a timestamp in epoch milliseconds. */
  public static RequestId of(String id, long timestampMillis) {
    return computeFingerprint(id, timestampMillis);
  }

  /** Returns a new random id. Keep the returned object to retry with it. */
  public static RequestId random() {
    return of(UUID.randomUUID().toString());
  }

  private static RequestId computeFingerprint(String id, @Nullable Long timestampMillis) {
    Text.checkIdentifier("request id", id, Limits.MAX_NAME_BYTES);
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(id.getBytes(StandardCharsets.UTF_8));
    return new RequestId(
        hash.getMostSignificantBits(), (int) hash.getLeastSignificantBits(), timestampMillis, id);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RequestId id
        && fingerprintHigh == id.fingerprintHigh
        && fingerprintLow == id.fingerprintLow
        && Objects.equals(timestampMillis, id.timestampMillis);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(fingerprintHigh);
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    String fingerprint = hex.toHexDigits(fingerprintHigh) + hex.toHexDigits(fingerprintLow);
    return timestampMillis == null ? fingerprint : fingerprint + "@" + timestampMillis;
  }
}
