package io.orgledger.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.internal.base.Text;
import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * Converts values to and from the bytes that are sent and stored. Implementations must be
 * thread-safe, and should encode equal values to equal bytes, because the default request hash is
 * that of the encoded input.
 *
 * @param <T> the type of the values
 */
public interface Codec<T> {
  /** Zero bytes. A command with this result stores no result with its request id. */
  Codec<Empty> EMPTY = of(value -> new byte[0], bytes -> Empty.INSTANCE);

  /** The bytes themselves. */
  Codec<byte[]> BYTES = of(value -> value, bytes -> bytes);

  /** UTF-8. Encoding refuses unpaired surrogates. */
  Codec<String> STRING =
      of(value -> Text.encode("value", value), bytes -> new String(bytes, UTF_8));

  /** Eight big-endian bytes, the format of {@link Transaction#add}. */
  Codec<Long> LONG =
      of(value -> ByteBuffer.allocate(Long.BYTES).putLong(value).array(), Codec::decodeLong);

  /** Returns the encoding of {@code value}. */
  byte[] encode(T value);

  /** Returns the value of {@code bytes}, or throws an unchecked exception if they are malformed. */
  T decode(byte[] bytes);

  /** Returns a codec made of two functions. */
  static <T> Codec<T> of(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return encoder.apply(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }

  private static long decodeLong(byte[] bytes) {
    if (bytes.length != Long.BYTES) {
      throw new IllegalArgumentException("expected a value of 8 bytes, got " + bytes.length);
    }
    return ByteBuffer.wrap(bytes).getLong();
  }
}
