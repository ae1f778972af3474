package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The frame around every stored message: a big-endian CRC-32C of the rest, a format version byte, a
 * type byte, and the protobuf payload.
 */
public enum ObjectFormat {
  CLUSTER('C'),
  HEAD('H'),
  PAGE('P'),
  ROOT('R'),
  RUN_INDEX('I'),
  RUN_RECORD('D'),
  MEMBER('M'),
  CHALLENGE('L'),
  GENERATION('G');

  public static final int FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int TYPE_OFFSET = 5;
  private static final int HEADER_BYTES = 6;

  private final byte type;

  ObjectFormat(char type) {
    this.type = (byte) type;
  }

  public ByteString encode(MessageLite message) {
    byte[] frame = new byte[HEADER_BYTES + message.getSerializedSize()];
    frame[VERSION_OFFSET] = FORMAT_VERSION;
    frame[TYPE_OFFSET] = type;
    try {
      message.writeTo(
          CodedOutputStream.newInstance(frame, HEADER_BYTES, frame.length - HEADER_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString body = UnsafeByteOperations.unsafeWrap(frame);
    ByteBuffer.wrap(frame).putInt(computeChecksum(body));
    return body;
  }

  /** Verifies and parses {@code frame}; {@code objectName} appears in error messages. */
  public <T> T decode(String objectName, ByteString frame, Parser<T> parser)
      throws CorruptObjectException {
    if (frame.size() < HEADER_BYTES) {
      throw new CorruptObjectException(objectName, "truncated to " + frame.size() + " bytes");
    }
    if (frame.byteAt(VERSION_OFFSET) != FORMAT_VERSION) {
      throw new CorruptObjectException(
          objectName,
          "unknown format version "
              + frame.byteAt(VERSION_OFFSET)
              + ", expected "
              + FORMAT_VERSION);
    }
    if (frame.substring(0, VERSION_OFFSET).asReadOnlyByteBuffer().getInt()
        != computeChecksum(frame)) {
      throw new CorruptObjectException(objectName, "checksum mismatch");
    }
    if (frame.byteAt(TYPE_OFFSET) != type) {
      throw new CorruptObjectException(
          objectName, "type byte " + frame.byteAt(TYPE_OFFSET) + " is not that of " + this);
    }
    try {
      return parser.parseFrom(frame.substring(HEADER_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptObjectException(objectName, "malformed payload: " + e.getMessage());
    }
  }

  private static int computeChecksum(ByteString frame) {
    CRC32C checksum = new CRC32C();
    frame.substring(VERSION_OFFSET).asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
