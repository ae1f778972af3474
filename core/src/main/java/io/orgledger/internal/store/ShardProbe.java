package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A put and a concurrent get of one byte on one shard, whose cost depends on no tenant's data.
 *
 * <p>Access policies and proxies treat prefixes differently, so a probe can also extend the name of
 * a failing object. That put has an {@code If-Match} that no object satisfies. MinIO accepts it for
 * an absent object, so a probe that stores or finds the object deletes it. {@code fsck --collect}
 * deletes those that remain after a lost response.
 */
public final class ShardProbe extends StoreProbe {
  /** Spreads a fleet's probes, since a store limits the overwrites of one object. */
  private static final int OBJECT_COUNT = 16;

  static final ByteString BODY = ByteString.copyFromUtf8("0");

  private static final PutCondition UNSATISFIABLE =
      PutCondition.replacing("\"" + "0".repeat(32) + "\"");

  private final ObjectStore store;
  private final String name;
  private final PutCondition condition;
  private boolean hasPut;
  private boolean hasRead;

  /**
   * Sends nothing. {@code onSuccess} runs once, when both requests have succeeded.
   *
   * @param objectName the object whose name the probe extends; empty for the shard as a whole
   */
  public ShardProbe(
      ObjectStore store,
      int shardIndex,
      String objectName,
      RandomGenerator random,
      Runnable onSuccess) {
    super(onSuccess);
    this.store = store;
    name =
        objectName.isEmpty()
            ? selectName(store, shardIndex, 0, random)
            : objectName + ObjectNames.PROBE_SUFFIX;
    condition = objectName.isEmpty() ? PutCondition.NONE : UNSATISFIABLE;
  }

  /** Sends one get, whose result matters only to the {@link StoreHealth}. */
  public static void sendRead(ObjectStore store, int shardIndex) {
    store.get(
        GetRequest.of(ShardPlacement.findProbeName(shardIndex, store.getShardCount(), 0)),
        result -> {});
  }

  /** Returns a random object of the set {@code setIndex}; this class uses set 0. */
  static String selectName(
      ObjectStore store, int shardIndex, int setIndex, RandomGenerator random) {
    return ShardPlacement.findProbeName(
        shardIndex, store.getShardCount(), setIndex * OBJECT_COUNT + random.nextInt(OBJECT_COUNT));
  }

  /** Sends one more attempt of each request that has not succeeded. */
  @Override
  public void sendAttempt() {
    if (!hasPut) {
      store.put(name, BODY, condition, result -> recordResult(result, /* isPut= */ true));
    }
    if (!hasRead) {
      store.get(GetRequest.of(name), result -> recordResult(result, /* isPut= */ false));
    }
  }

  private void recordResult(Object result, boolean isPut) {
    if (condition.equals(UNSATISFIABLE)
        && (result instanceof Accepted || result instanceof Found)) {
      store.delete(List.of(name), deleteResult -> {});
    }
    recordIfFailed(result);
    if (!(result instanceof Failed)) {
      hasPut |= isPut;
      hasRead |= !isPut;
      if (hasPut && hasRead) {
        recordSuccess();
      }
    }
  }
}
