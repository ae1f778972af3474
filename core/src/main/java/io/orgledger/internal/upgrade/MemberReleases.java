package io.orgledger.internal.upgrade;

import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ReleaseInfo;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Release;
import io.orgledger.internal.store.StoreClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The releases of the members, from their messages or else from their member objects. */
public final class MemberReleases {
  private final Map<Long, ReleaseInfo> releasesByLogId = new HashMap<>();
  private String ownName = "";
  private ReleaseInfo ownRelease = ReleaseInfo.getDefaultInstance();

  /** Sets what this replica advertises, before its first message. */
  public void setOwnSettings(MembershipSettings settings) {
    ownName = settings.name();
    ownRelease = Release.createInfo(settings.holdsFeatureLevel());
  }

  /** Reads the member object {@code name}. The release is null if that is absent or damaged. */
  static void readRelease(
      StoreClient store, String name, Consumer<@Nullable ReleaseInfo> callback) {
    store.get(
        GetRequest.of(name),
        result ->
            callback.accept(result instanceof Found found ? decodeRelease(name, found) : null));
  }

  private static @Nullable ReleaseInfo decodeRelease(String name, Found found) {
    try {
      return Release.decodeInfo(name, found.body());
    } catch (CorruptObjectException reportedByFsck) {
      return null;
    }
  }

  String getOwnName() {
    return ownName;
  }

  ReleaseInfo getOwnRelease() {
    return ownRelease;
  }

  /** Returns null while the release of {@code member} is unknown. */
  @Nullable ReleaseInfo findRelease(Member member) {
    ReleaseInfo release = releasesByLogId.get(member.logId());
    return release == null && member.isLive() && member.name().equals(ownName)
        ? ownRelease
        : release;
  }

  void recordRelease(long logId, ReleaseInfo release) {
    releasesByLogId.put(logId, release);
  }

  /** Forgets the members that {@code view} lacks. */
  void retainMembers(View view) {
    releasesByLogId.keySet().removeIf(logId -> view.findMember(logId) == null);
  }
}
