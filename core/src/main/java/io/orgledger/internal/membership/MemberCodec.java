package io.orgledger.internal.membership;

import static io.orgledger.internal.store.ObjectNames.formatLogId;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.Base64;
import java.util.List;

/** The encodings of a member: a protobuf record, and the name of its member object. */
public final class MemberCodec {
  private static final List<Member.State> STATES = List.of(Member.State.values());

  /** File-backed stores such as MinIO limit each path segment to 255 bytes. */
  private static final int MAX_SEGMENT_LENGTH = 200;

  /** The plus sign occurs in no field, so no name is a directory of another. */
  private static final String SEGMENT_SEPARATOR = "+/";

  private MemberCodec() {}

  static MemberRecord toRecord(Member member) {
    return MemberRecord.newBuilder()
        .setLogId(member.logId())
        .setName(member.name())
        .setGeneration(member.generation())
        .setAddress(member.address())
        .setStateValue(STATES.indexOf(member.state()))
        .build();
  }

  /** An unknown state becomes JOINED, which advances no member that a table already has. */
  static Member fromRecord(MemberRecord record) {
    boolean isKnownState = record.getState() != MemberRecord.State.UNRECOGNIZED;
    return new Member(
        record.getLogId(),
        record.getName(),
        record.getGeneration(),
        record.getAddress(),
        isKnownState ? STATES.get(record.getStateValue()) : Member.State.JOINED);
  }

  /** Returns a name that holds the whole identity, so that one LIST replaces a GET per member. */
  static String getObjectName(Member member) {
    StringBuilder fields =
        new StringBuilder(formatLogId(member.logId()))
            .append('.')
            .append(member.generation())
            .append('.')
            .append(encodeText(member.name()))
            .append('.')
            .append(encodeText(member.address()));
    for (int offset = MAX_SEGMENT_LENGTH;
        offset < fields.length();
        offset += MAX_SEGMENT_LENGTH + SEGMENT_SEPARATOR.length()) {
      fields.insert(offset, SEGMENT_SEPARATOR);
    }
    return ObjectNames.MEMBER_PREFIX + fields;
  }

  /** Returns the member that a member object names. The name has no state, so that is JOINED. */
  public static Member parseObjectName(String objectName) throws CorruptObjectException {
    String[] fields =
        objectName
            .substring(ObjectNames.MEMBER_PREFIX.length())
            .replace(SEGMENT_SEPARATOR, "")
            .split("\\.", -1);
    if (fields.length != 4) {
      throw new CorruptObjectException(objectName, "expected 4 name fields, got " + fields.length);
    }
    try {
      return new Member(
          Long.parseUnsignedLong(fields[0], 16),
          decodeText(fields[2]),
          Long.parseLong(fields[1]),
          decodeText(fields[3]),
          Member.State.JOINED);
    } catch (IllegalArgumentException e) {
      throw new CorruptObjectException(objectName, "malformed name: " + e.getMessage());
    }
  }

  private static String encodeText(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }

  private static String decodeText(String encoded) {
    return new String(Base64.getUrlDecoder().decode(encoded), UTF_8);
  }
}
