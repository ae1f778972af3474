package io.orgledger.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.ReleaseInfo;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.util.function.Consumer;

/**
 * The store as the release whose highest level is {@code level} uses it: it decodes no frame of a
 * higher version.
 */
final class PreviousReleaseStore extends ForwardingObjectStore {
  private static final int VERSION_OFFSET = 4;
  private static final byte UNKNOWN_VERSION = 99;

  private final FeatureLevel level;

  PreviousReleaseStore(ObjectStore delegate, FeatureLevel level) {
    super(delegate);
    this.level = level;
  }

  /** Returns what release 0.3.0 states in place of {@code release}. 0.2.0 states nothing. */
  static ReleaseInfo lowerRelease(ReleaseInfo release) {
    return release.toBuilder().setVersion("0.3.0").setMaxFeatureLevel(3).build();
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return level;
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(
        request,
        result -> {
          if (result instanceof Found found
              && request.offset() == 0
              && !hasBlocks(request.name())
              && ObjectFormat.getVersion(found.body()) > level.getNumber()) {
            byte[] body = found.body().toByteArray();
            body[VERSION_OFFSET] = UNKNOWN_VERSION;
            callback.accept(new Found(ByteString.copyFrom(body), found.etag()));
          } else {
            callback.accept(result);
          }
        });
  }

  /** Such an object starts with a length, so its byte at the version's offset is of a checksum. */
  private static boolean hasBlocks(String name) {
    return name.startsWith(ObjectNames.INTERVAL_PREFIX)
        || (name.startsWith(ObjectNames.HISTORY_PREFIX) && !name.endsWith("/manifest"));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(name, replaceRelease(name, body), condition, callback);
  }

  private ByteString replaceRelease(String name, ByteString body) {
    boolean isMember = name.startsWith(ObjectNames.MEMBER_PREFIX);
    if (!isMember && !name.startsWith(ObjectNames.GENERATION_PREFIX)) {
      return body;
    }
    ObjectFormat format = isMember ? ObjectFormat.MEMBER : ObjectFormat.GENERATION;
    try {
      MemberRecord.Builder member = format.decode(name, body, MemberRecord.parser()).toBuilder();
      if (level == FeatureLevel.LEVEL_2) {
        member.clearRelease();
      } else if (member.hasRelease()) {
        member.setRelease(lowerRelease(member.getRelease()));
      }
      return format.encode(member.build());
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }
}
