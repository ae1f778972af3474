package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Puts and then gets a body that fills a packet, which a path with an MTU mismatch loses.
 *
 * <p>An attempt ends by replacing the body with one byte. The body itself replaces a nonce by
 * {@code If-Match}, so a delayed put cannot land after that.
 */
public final class TransferProbe extends StoreProbe {
  /** Exceeds a jumbo frame, and fits TCP's initial congestion window. */
  public static final int BODY_BYTES = 10_000;

  private static final ByteString BODY = ByteString.copyFrom(new byte[BODY_BYTES]);

  private final ObjectStore store;
  private final StoreClient retryingStore;
  private final int shardIndex;
  private final int objectSetIndex;
  private final RandomGenerator random;

  /**
   * Sends nothing.
   *
   * @param isForPeer selects other objects than that peer uses, since a stalled put can lock one
   */
  public TransferProbe(
      ObjectStore store,
      StoreClient retryingStore,
      int shardIndex,
      boolean isForPeer,
      RandomGenerator random,
      Runnable onSuccess) {
    super(onSuccess);
    this.store = store;
    this.retryingStore = retryingStore;
    this.shardIndex = shardIndex;
    objectSetIndex = isForPeer ? 2 : 1;
    this.random = random;
  }

  @Override
  public void sendAttempt() {
    String name = ShardProbe.selectName(store, shardIndex, objectSetIndex, random);
    store.put(
        name,
        ByteString.copyFromUtf8(HexFormat.of().toHexDigits(random.nextInt())),
        PutCondition.NONE,
        result -> {
          recordIfFailed(result);
          if (result instanceof Accepted nonce) {
            putBody(name, nonce.etag());
          }
        });
  }

  private void putBody(String name, String nonceEtag) {
    store.put(
        name,
        BODY,
        PutCondition.replacing(nonceEtag),
        result -> {
          recordIfFailed(result);
          if (result instanceof Accepted) {
            getBody(name);
          } else if (result instanceof Failed) {
            restoreObject(name);
          }
        });
  }

  private void getBody(String name) {
    store.get(
        GetRequest.of(name),
        result -> {
          recordIfFailed(result);
          restoreObject(name);
          // Another probe may have replaced the body.
          if (result instanceof Found found && found.body().size() == BODY_BYTES) {
            recordSuccess();
          }
        });
  }

  private void restoreObject(String name) {
    retryingStore.put(name, ShardProbe.BODY, () -> {});
  }
}
