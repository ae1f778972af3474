package io.orgledger.ledger;

import io.orgledger.api.Codec;
import io.orgledger.api.Erasure;
import io.orgledger.api.IdCollisions;
import io.orgledger.api.RequestId;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encodings of the results of the queries in {@link Organizations}. */
final class OrganizationCodecs {
  static final Codec<Erasure> ERASURE =
      Codec.of(OrganizationCodecs::encodeErasure, OrganizationCodecs::decodeErasure);
  static final Codec<IdCollisions> ID_COLLISIONS =
      Codec.of(OrganizationCodecs::encodeCollisions, OrganizationCodecs::decodeCollisions);

  private OrganizationCodecs() {}

  private static byte[] encodeErasure(Erasure erasure) {
    BinaryWriter writer =
        new BinaryWriter()
            .writeUnsigned(erasure.version())
            .writeSigned(erasure.startTime().toEpochMilli());
    if (erasure.completionTime() != null) {
      writer.writeSigned(erasure.completionTime().toEpochMilli());
    }
    return writer.toByteArray();
  }

  private static Erasure decodeErasure(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new Erasure(
        reader.readUnsigned(),
        Instant.ofEpochMilli(reader.readSigned()),
        reader.hasRemaining() ? Instant.ofEpochMilli(reader.readSigned()) : null);
  }

  private static byte[] encodeCollisions(IdCollisions collisions) {
    BinaryWriter writer =
        new BinaryWriter()
            .writeUnsigned(collisions.count())
            .writeUnsigned(collisions.searchedVersion());
    for (IdCollisions.Collision collision : collisions.latest()) {
      writeId(collision.firstId(), writer).writeUnsigned(collision.firstVersion());
      writeId(collision.id(), writer).writeUnsigned(collision.version());
    }
    return writer.toByteArray();
  }

  private static IdCollisions decodeCollisions(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    long count = reader.readUnsigned();
    long searchedVersion = reader.readUnsigned();
    List<IdCollisions.Collision> latest = new ArrayList<>();
    while (reader.hasRemaining()) {
      latest.add(
          new IdCollisions.Collision(
              readId(reader), reader.readUnsigned(), readId(reader), reader.readUnsigned()));
    }
    return new IdCollisions(count, searchedVersion, latest);
  }

  private static BinaryWriter writeId(RequestId id, BinaryWriter writer) {
    writer.writeSigned(id.fingerprintHigh()).writeSigned(id.fingerprintLow());
    return id.timestampMillis() == null
        ? writer.writeUnsigned(0)
        : writer.writeUnsigned(1).writeSigned(id.timestampMillis());
  }

  private static RequestId readId(BinaryReader reader) {
    return new RequestId(reader.readSigned(), (int) reader.readSigned(), readTimestamp(reader));
  }

  private static @Nullable Long readTimestamp(BinaryReader reader) {
    return reader.readUnsigned() == 0 ? null : reader.readSigned();
  }
}
