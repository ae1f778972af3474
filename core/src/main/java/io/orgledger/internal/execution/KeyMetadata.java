package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.Erasure;
import io.orgledger.api.IdCollisions;
import io.orgledger.api.RequestId;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.UndoneRanges;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts what a key's head records besides entries to the public types. */
public final class KeyMetadata {
  private KeyMetadata() {}

  public static @Nullable Erasure findErasure(KeyState state) {
    ErasureMark started = state.getErasure();
    ErasureMark completed = state.getCompletedErasure();
    if (started.getVersion() == 0) {
      return null;
    }
    return new Erasure(
        started.getVersion(),
        Instant.ofEpochMilli(started.getTimeMillis()),
        completed.getVersion() == started.getVersion()
            ? Instant.ofEpochMilli(completed.getTimeMillis())
            : null);
  }

  /** Omits the listed collisions of which a restore has undone a write. */
  static IdCollisions getIdCollisions(KeyState state, UndoneVersions undone) {
    CollisionSearch search = state.getCollisions();
    List<IdCollisions.Collision> latest =
        search.getLatestList().stream()
            .filter(
                collision ->
                    !undone.containsVersion(collision.getFirstVersion())
                        && !undone.containsVersion(collision.getVersion()))
            .map(KeyMetadata::decodeCollision)
            .toList();
    return new IdCollisions(
        search.getCount() - (search.getLatestCount() - latest.size()),
        search.getSearchedVersion(),
        latest);
  }

  static UndoneVersions decodeUndoneVersions(@Nullable ByteString value) {
    return new UndoneVersions(UndoneRanges.decodeRanges(value, UndoneVersions.Range::new));
  }

  private static IdCollisions.Collision decodeCollision(CollisionSearch.Collision stored) {
    return new IdCollisions.Collision(
        new RequestId(stored.getIdHigh(), stored.getIdLow(), stored.getFirstTimestampMillis()),
        stored.getFirstVersion(),
        new RequestId(
            stored.getIdHigh(),
            stored.getIdLow(),
            stored.hasTimestampMillis() ? stored.getTimestampMillis() : null),
        stored.getVersion());
  }
}
