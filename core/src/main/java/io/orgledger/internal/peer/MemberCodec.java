package io.orgledger.internal.peer;

import static io.orgledger.internal.store.ObjectNames.formatLogId;

import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.KeyAssignment;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.TargetPeriod;
import io.orgledger.internal.proto.AdvertisementRecord;
import io.orgledger.internal.proto.HotKeyRecord;
import io.orgledger.internal.proto.KeyAssignmentRecord;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.List;

/** The encodings of a member: a protobuf record, and the name of its member object. */
public final class MemberCodec {

  private MemberCodec() {}

  public static MemberRecord toRecord(Member member) {
    MemberRecord.Builder record = MemberRecord.newBuilder();
    if (member.advertisement().revision() != 0) {
      record.setAdvertisement(toRecord(member.advertisement()));
    }
    return record
        .setLogId(member.logId())
        .setName(member.name())
        .setGeneration(member.generation())
        .setAddress(member.address())
        .setPredecessorEndMillis(member.targetPeriod().predecessorEndMillis())
        .setStartMillis(member.targetPeriod().startMillis())
        .setEndMillis(member.targetPeriod().endMillis())
        .setState(MemberRecord.State.valueOf(member.state().name()))
        .build();
  }

  public static AdvertisementRecord toRecord(Advertisement advertisement) {
    return AdvertisementRecord.newBuilder()
        .setRevision(advertisement.revision())
        .setConfiguredWeight(advertisement.configuredWeight())
        .setWeight(advertisement.weight())
        .addAllPinnedKeyHashes(advertisement.pinnedKeyHashes())
        .setLoadClass(advertisement.loadClass().compareTo(LoadClass.NORMAL))
        .addAllAssignments(
            advertisement.assignments().stream()
                .map(
                    key ->
                        KeyAssignmentRecord.newBuilder()
                            .setKeyHash(key.keyHash())
                            .setLogId(key.logId())
                            .setFailureCount(key.failureCount())
                            .build())
                .toList())
        .addAllHotKeys(
            advertisement.hotKeys().stream()
                .map(
                    key ->
                        HotKeyRecord.newBuilder()
                            .setKeyHash(key.keyHash())
                            .setRelayCount(key.relayCount())
                            .build())
                .toList())
        .build();
  }

  /** An unknown state becomes STANDBY, which advances no member that a table already has. */
  public static Member fromRecord(MemberRecord record) {
    boolean isKnownState = record.getState() != MemberRecord.State.UNRECOGNIZED;
    return new Member(
            record.getLogId(),
            record.getName(),
            record.getGeneration(),
            record.getAddress(),
            isKnownState ? Member.State.valueOf(record.getState().name()) : Member.State.STANDBY)
        .withTargetPeriod(
            new TargetPeriod(
                record.getPredecessorEndMillis(), record.getStartMillis(), record.getEndMillis()))
        .withAdvertisement(fromRecord(record.getAdvertisement()));
  }

  /** A weight that would give the scores no order makes the record count as absent. */
  public static Advertisement fromRecord(AdvertisementRecord record) {
    boolean hasValidWeights =
        record.getWeight() > 0
            && record.getWeight() <= record.getConfiguredWeight()
            && record.getConfiguredWeight() <= Advertisement.MAX_WEIGHT;
    return record.getRevision() == 0 || !hasValidWeights
        ? Advertisement.DEFAULT
        : new Advertisement(
            record.getRevision(),
            record.getConfiguredWeight(),
            record.getWeight(),
            List.copyOf(record.getPinnedKeyHashesList()),
            record.getHotKeysList().stream()
                .map(key -> new HotKey(key.getKeyHash(), key.getRelayCount()))
                .toList(),
            decodeLoadClass(record.getLoadClass()),
            record.getAssignmentsList().stream()
                .map(
                    key ->
                        new KeyAssignment(key.getKeyHash(), key.getLogId(), key.getFailureCount()))
                .toList());
  }

  private static LoadClass decodeLoadClass(int offset) {
    return switch (offset) {
      case 0 -> LoadClass.NORMAL;
      case 1 -> LoadClass.BUSY;
      case 3 -> LoadClass.IMPAIRED;
      case 4 -> LoadClass.STARVED;
      default -> offset < 0 ? LoadClass.SPARE : LoadClass.WITHDRAWN;
    };
  }

  /** Returns a name that holds the whole identity, so that one LIST replaces a GET per member. */
  public static String getObjectName(Member member) {
    String fields =
        String.join(
            ".",
            formatLogId(member.logId()),
            Long.toString(member.generation()),
            ObjectNames.encodeBase64(member.name()),
            ObjectNames.encodeBase64(member.address()));
    return ObjectNames.MEMBER_PREFIX + ObjectNames.splitIntoSegments(fields);
  }

  /** Returns the member that a member object names. The name has no state, so it gets the first. */
  public static Member parseObjectName(String objectName) throws CorruptObjectException {
    String[] fields =
        ObjectNames.joinSegments(objectName.substring(ObjectNames.MEMBER_PREFIX.length()))
            .split("\\.", -1);
    if (fields.length != 4) {
      throw new CorruptObjectException(objectName, "expected 4 name fields, got " + fields.length);
    }
    try {
      return new Member(
          Long.parseUnsignedLong(fields[0], 16),
          ObjectNames.decodeBase64(fields[2]),
          Long.parseLong(fields[1]),
          ObjectNames.decodeBase64(fields[3]),
          Member.State.STANDBY);
    } catch (IllegalArgumentException e) {
      throw new CorruptObjectException(objectName, "malformed name: " + e.getMessage());
    }
  }
}
