package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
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
  CLOCK('T'),
  HEAD('H'),
  PAGE('P'),
  ROOT('R'),
  RUN_INDEX('I'),
  RUN_RECORD('D'),
  SLOT('S'),
  ZONAL_SET('Z'),
  MEMBER('M'),
  CHALLENGE('L'),
  GENERATION('G'),
  PEER_KEY('K'),
  CHANGE_BLOCK('B'),
  CHANGE_INDEX('X'),
  CHANGE_CATALOG('A'),
  HISTORY_MANIFEST('F'),
  STANDBY_PROGRESS('Y'),
  QUARANTINE('Q');

  /** The version of frames that have no level. Its messages are supersets of those of format 1. */
  public static final int FORMAT_VERSION = 2;

  private static final byte FORMAT_1 = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int TYPE_OFFSET = 5;
  public static final int HEADER_BYTES = 6;

  private final byte type;

  ObjectFormat(char type) {
    this.type = (byte) type;
  }

  public ByteString encode(MessageLite message) {
    return encode(message, FORMAT_VERSION);
  }

  /**
   * Encodes a frame whose version is {@code level}, so that no release below that level decodes it.
   * Every object that leads to a key's data is such a frame: heads, roots and segments.
   */
  public ByteString encode(MessageLite message, FeatureLevel level) {
    return encode(message, level.getNumber());
  }

  /** Returns the unverified version of {@code frame}, or 0 if it is too short. */
  public static int getVersion(ByteString frame) {
    return frame.size() < HEADER_BYTES ? 0 : frame.byteAt(VERSION_OFFSET);
  }

  /** Encodes a message for the replicas of a bucket that has not been upgraded. */
  public ByteString encodeInFormat1(MessageLite message) {
    return encode(message, FORMAT_1);
  }

  /** Returns whether {@code frame} has version 1. A later frame may still carry format 1's data. */
  public static boolean isFormat1(ByteString frame) {
    return getVersion(frame) == FORMAT_1;
  }

  private ByteString encode(MessageLite message, int version) {
    int payloadBytes = message.getSerializedSize();
    if (isShared(payloadBytes)) {
      return wrapPayload(SharedEncoding.encodeMessage((Message) message), version);
    }
    WireBuffer frame = new WireBuffer(HEADER_BYTES + payloadBytes);
    beginFrame(frame);
    frame.getArray()[VERSION_OFFSET] = (byte) version;
    int offset = frame.allocateBytes(payloadBytes);
    try {
      message.writeTo(CodedOutputStream.newInstance(frame.getArray(), offset, payloadBytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    endFrame(frame, 0);
    return frame.toByteString();
  }

  /** Returns a frame that shares the arrays of {@code payload}, which is an encoded message. */
  public ByteString wrapPayload(ByteString payload) {
    return wrapPayload(payload, FORMAT_VERSION);
  }

  private ByteString wrapPayload(ByteString payload, int version) {
    ByteString frame =
        ByteString.copyFrom(new byte[] {0, 0, 0, 0, (byte) version, type}).concat(payload);
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(frame)))
        .concat(frame.substring(VERSION_OFFSET));
  }

  /** A head or a large change record shares its arrays with its frame: a copy may not fit. */
  private boolean isShared(int sizeBytes) {
    return (this == HEAD || this == CHANGE_BLOCK) && sizeBytes >= SharedEncoding.MIN_SHARED_BYTES;
  }

  /** Appends a frame's header. The caller appends the payload, and then calls {@link #endFrame}. */
  public void beginFrame(WireBuffer output) {
    int start = output.allocateBytes(HEADER_BYTES);
    output.getArray()[start + VERSION_OFFSET] = FORMAT_VERSION;
    output.getArray()[start + TYPE_OFFSET] = type;
  }

  /** Sets the checksum of the frame from offset {@code start} to the end of {@code output}. */
  public static void endFrame(WireBuffer output, int start) {
    int checkedStart = start + VERSION_OFFSET;
    CRC32C checksum = new CRC32C();
    checksum.update(output.getArray(), checkedStart, output.getLength() - checkedStart);
    ByteBuffer.wrap(output.getArray()).putInt(start, (int) checksum.getValue());
  }

  /** Verifies and parses the root of {@code logId}. */
  public static Root decodeRoot(long logId, ByteString frame) throws CorruptObjectException {
    String name = ObjectNames.getRootName(logId);
    Root root = ROOT.decode(name, frame, Root.parser());
    if (root.getLogId() != logId || root.getState() == LogState.UNRECOGNIZED) {
      throw new CorruptObjectException(
          name,
          "has log id "
              + ObjectNames.formatLogId(root.getLogId())
              + ", state "
              + root.getStateValue());
    }
    return root;
  }

  /** Verifies and parses {@code frame}; {@code objectName} appears in error messages. */
  public <T> T decode(String objectName, ByteString frame, Parser<T> parser)
      throws CorruptObjectException {
    if (frame.size() < HEADER_BYTES) {
      throw new CorruptObjectException(objectName, "truncated to " + frame.size() + " bytes");
    }
    if (getVersion(frame) < FORMAT_1 || getVersion(frame) > FeatureLevel.LATEST.getNumber()) {
      throw new CorruptObjectException(
          objectName,
          "unknown format version "
              + frame.byteAt(VERSION_OFFSET)
              + ", expected 1 to "
              + FeatureLevel.LATEST.getNumber());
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
      CodedInputStream input = frame.substring(HEADER_BYTES).newCodedInput();
      input.enableAliasing(isShared(frame.size()));
      T message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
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
