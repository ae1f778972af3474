package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import java.math.BigDecimal;
import java.time.Instant;

/**
 * The content of a usage event. Its encoding is canonical, and is what the request hash covers, so
 * a retry that differs only in spelling or in the interface that sent it is a duplicate.
 *
 * @param meter what was used
 * @param quantity how much; negative for a correction
 * @param timestamp when
 * @param propertiesHash a hash of further content that is not stored; 0 if there is none
 */
public record UsageEvent(
    String meter, BigDecimal quantity, Instant timestamp, long propertiesHash) {
  static final Codec<UsageEvent> CODEC = Codec.of(UsageEvent::encode, UsageEvent::decode);

  /** Validates {@code meter} and {@code quantity}. */
  public UsageEvent {
    Identifiers.checkIdentifier("meter", meter);
    quantity = Decimals.checkDecimal("quantity", quantity);
  }

  /** Returns an event with an integer quantity and no properties. */
  public static UsageEvent of(String meter, long quantity, Instant timestamp) {
    return new UsageEvent(meter, BigDecimal.valueOf(quantity), timestamp, 0);
  }

  private byte[] encode() {
    return new BinaryWriter()
        .writeText(meter)
        .writeDecimal(quantity)
        .writeSigned(timestamp.getEpochSecond())
        .writeUnsigned(timestamp.getNano())
        .writeUnsigned(propertiesHash)
        .toByteArray();
  }

  private static UsageEvent decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new UsageEvent(
        reader.readText(),
        reader.readDecimal(),
        Instant.ofEpochSecond(reader.readSigned(), reader.readUnsigned()),
        reader.readUnsigned());
  }
}
