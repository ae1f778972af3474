package io.orgledger.ledger.usage;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.Codec;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import java.math.BigDecimal;
import java.time.Instant;

/**
 * The content of a usage event. The request hash covers its canonical encoding without the text of
 * the properties, so a retry that differs only in spelling or in the interface that sent it is a
 * duplicate.
 *
 * @param meter what was used
 * @param quantity how much; negative for a correction
 * @param timestamp when
 * @param propertiesHash a hash of further content; 0 if there is none
 * @param properties that content as JSON, which only the change history keeps; empty if unknown
 */
public record UsageEvent(
    String meter, BigDecimal quantity, Instant timestamp, long propertiesHash, String properties) {
  static final Codec<UsageEvent> CODEC = Codec.of(UsageEvent::encode, UsageEvent::decode);

  /** Validates {@code meter} and {@code quantity}. */
  public UsageEvent {
    Identifiers.checkIdentifier("meter", meter);
    quantity = Decimals.checkDecimal("quantity", quantity);
  }

  /** Creates an event without the text of its properties. */
  public UsageEvent(String meter, BigDecimal quantity, Instant timestamp, long propertiesHash) {
    this(meter, quantity, timestamp, propertiesHash, "");
  }

  /** Returns an event with an integer quantity and no properties. */
  public static UsageEvent of(String meter, long quantity, Instant timestamp) {
    return new UsageEvent(meter, BigDecimal.valueOf(quantity), timestamp, 0);
  }

  long computeContentHash() {
    return Hashing.xxh3_64().hashBytesToLong(writeHashedFields().toByteArray());
  }

  /** Release 0.2.0 ignores the last field. */
  private byte[] encode() {
    BinaryWriter writer = writeHashedFields();
    return (properties.isEmpty() ? writer : writer.writeText(properties)).toByteArray();
  }

  private BinaryWriter writeHashedFields() {
    return new BinaryWriter()
        .writeText(meter)
        .writeDecimal(quantity)
        .writeSigned(timestamp.getEpochSecond())
        .writeUnsigned(timestamp.getNano())
        .writeUnsigned(propertiesHash);
  }

  private static UsageEvent decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new UsageEvent(
        reader.readText(),
        reader.readDecimal(),
        Instant.ofEpochSecond(reader.readSigned(), reader.readUnsigned()),
        reader.readUnsigned(),
        reader.hasRemaining() ? reader.readText() : "");
  }
}
