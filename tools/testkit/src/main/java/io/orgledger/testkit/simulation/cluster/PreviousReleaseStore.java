package io.orgledger.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.util.function.Consumer;

/** The store as release 0.2.0 uses it: it decodes no frame of version 3, and states no release. */
final class PreviousReleaseStore extends ForwardingObjectStore {
  private static final int VERSION_OFFSET = 4;
  private static final byte UNKNOWN_VERSION = 99;

  PreviousReleaseStore(ObjectStore delegate) {
    super(delegate);
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return FeatureLevel.LEVEL_2;
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(
        request,
        result -> {
          if (result instanceof Found found
              && request.offset() == 0
              && ObjectFormat.getVersion(found.body()) > 2) {
            byte[] body = found.body().toByteArray();
            body[VERSION_OFFSET] = UNKNOWN_VERSION;
            callback.accept(new Found(ByteString.copyFrom(body), found.etag()));
          } else {
            callback.accept(result);
          }
        });
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(name, removeRelease(name, body), condition, callback);
  }

  private static ByteString removeRelease(String name, ByteString body) {
    boolean isMember = name.startsWith(ObjectNames.MEMBER_PREFIX);
    if (!isMember && !name.startsWith(ObjectNames.GENERATION_PREFIX)) {
      return body;
    }
    ObjectFormat format = isMember ? ObjectFormat.MEMBER : ObjectFormat.GENERATION;
    try {
      return format.encode(
          format.decode(name, body, MemberRecord.parser()).toBuilder().clearRelease().build());
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }
}
