package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.ReleaseInfo;

/** This release, and what a member's record shows of another one. */
public final class Release {
  /** Equals the version of the Maven project. */
  public static final String VERSION = "0.4.0";

  /** The release that advances the object {@code clock}, and states no version. */
  private static final ReleaseInfo PREVIOUS =
      ReleaseInfo.newBuilder().setVersion("0.2.0").setMaxFeatureLevel(2).build();

  private static final ReleaseInfo UNSUPPORTED =
      ReleaseInfo.newBuilder().setVersion("before 0.2.0").setMaxFeatureLevel(1).build();

  private Release() {}

  /** Returns what a replica of this release advertises. */
  public static ReleaseInfo createInfo(boolean holdsFeatureLevel) {
    return ReleaseInfo.newBuilder()
        .setVersion(VERSION)
        .setMaxFeatureLevel(FeatureLevel.LATEST.getNumber())
        .setHoldsFeatureLevel(holdsFeatureLevel)
        .build();
  }

  /** Returns the release of the replica that wrote the member object {@code name}. */
  public static ReleaseInfo decodeInfo(String name, ByteString frame)
      throws CorruptObjectException {
    MemberRecord memberObject = ObjectFormat.MEMBER.decode(name, frame, MemberRecord.parser());
    if (memberObject.hasRelease()) {
      return memberObject.getRelease();
    }
    return memberObject.getAdvancesClock() ? PREVIOUS : UNSUPPORTED;
  }

  public static boolean supportsLevel(ReleaseInfo release, FeatureLevel level) {
    return release.getMaxFeatureLevel() >= level.getNumber();
  }

  /**
   * Returns whether a running replica of {@code release} lets the cluster rise to the latest level.
   */
  public static boolean allowsRise(ReleaseInfo release) {
    return supportsLevel(release, FeatureLevel.LATEST) && !release.getHoldsFeatureLevel();
  }
}
