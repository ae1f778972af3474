package io.orgledger.testkit.simulation.model;

import io.orgledger.api.Codec;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * What a command or query saw of a key.
 *
 * @param digest a hash chain over all actions applied so far; 0 for none
 * @param checksum a hash of the entries, timers and outbox; 0 if they were not read
 */
public record Observation(long version, long digest, long checksum) {
  static final Codec<Observation> CODEC = Codec.of(Observation::encode, Observation::decode);

  static Observation parseHex(String text) {
    return decode(HexFormat.of().parseHex(text));
  }

  String formatHex() {
    return HexFormat.of().formatHex(encode());
  }

  private byte[] encode() {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(version)
        .putLong(digest)
        .putLong(checksum)
        .array();
  }

  private static Observation decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Observation(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }
}
