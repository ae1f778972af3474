package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A put and a concurrent get of one byte on one shard, whose cost depends on no tenant's data. */
public final class ShardProbe {
  /** Spreads a fleet's probes, since a store limits the overwrites of one object. */
  private static final int OBJECT_COUNT = 16;

  private static final ByteString BODY = ByteString.copyFromUtf8("0");

  private final ObjectStore store;
  private final String name;
  private final Runnable onSuccess;
  private boolean hasPut;
  private boolean hasRead;
  private @Nullable String lastFailure;

  /** Sends nothing. {@code onSuccess} runs once, when both requests have succeeded. */
  public ShardProbe(ObjectStore store, int shardIndex, RandomGenerator random, Runnable onSuccess) {
    this.store = store;
    this.onSuccess = onSuccess;
    name =
        ShardPlacement.findProbeName(
            shardIndex, store.getShardCount(), random.nextInt(OBJECT_COUNT));
  }

  /** Sends one more attempt of each request that has not succeeded. */
  public void sendAttempt() {
    if (!hasPut) {
      store.put(name, BODY, PutCondition.NONE, result -> recordResult(result, /* isPut= */ true));
    }
    if (!hasRead) {
      store.get(GetRequest.of(name), result -> recordResult(result, /* isPut= */ false));
    }
  }

  public boolean hasSucceeded() {
    return hasPut && hasRead;
  }

  public @Nullable String getLastFailure() {
    return lastFailure;
  }

  private void recordResult(Object result, boolean isPut) {
    if (result instanceof Failed failure) {
      lastFailure = failure.reason();
    } else if (!hasSucceeded()) {
      hasPut |= isPut;
      hasRead |= !isPut;
      if (hasSucceeded()) {
        onSuccess.run();
      }
    }
  }
}
