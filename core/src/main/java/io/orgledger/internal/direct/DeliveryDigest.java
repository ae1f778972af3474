package io.orgledger.internal.direct;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.KeyPage;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.execution.StateReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A hash of the delivery versions of all keys. If two digests are equal, no internal outbox started
 * an attempt or saved an answer between the end of the first read and the start of the second, so
 * the states that were read in between are a consistent cut (safety rule 39).
 *
 * @param hashSum the sum of a hash of each readable key and its version, unless that is 0
 * @param unreadableKey one of the keys that could not be read, or null
 */
public record DeliveryDigest(long hashSum, @Nullable String unreadableKey) {
  /** The digest of a cluster that has had no delivery. */
  public static final DeliveryDigest EMPTY = new DeliveryDigest(0, null);

  public static final Query<Empty, Long> DELIVERY_VERSION =
      Query.of(
          "delivery_version",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (view, none) -> ((StateReader) view).getDeliveryVersion());

  /** Below feature level 3, where no key records its deliveries, any write may be one. */
  public static final Query<Empty, Long> KEY_VERSION =
      Query.of("key_version", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getVersion());

  private static final int PAGE_SIZE = 2000;

  /** Runs {@code versionQuery}, one of this class, on every key. */
  public static CompletableFuture<DeliveryDigest> readDigest(
      StoreReader reader, Query<Empty, Long> versionQuery) {
    var result = new CompletableFuture<DeliveryDigest>();
    EMPTY.addPages(reader, versionQuery, /* cursor= */ null, result);
    return result;
  }

  private void addPages(
      StoreReader reader,
      Query<Empty, Long> versionQuery,
      @Nullable String cursor,
      CompletableFuture<DeliveryDigest> result) {
    CompletableFuture<KeyPage> listing = reader.listKeys(cursor, PAGE_SIZE);
    var unused =
        listing
            .thenCompose(page -> addPage(reader, versionQuery, page))
            .whenComplete(
                (digest, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (listing.join().nextCursor() == null) {
                    result.complete(digest);
                  } else {
                    digest.addPages(reader, versionQuery, listing.join().nextCursor(), result);
                  }
                });
  }

  private CompletableFuture<DeliveryDigest> addPage(
      StoreReader reader, Query<Empty, Long> versionQuery, KeyPage page) {
    CompletableFuture<DeliveryDigest> sum = CompletableFuture.completedFuture(this);
    for (String key : page.keys()) {
      sum =
          sum.thenCombine(
              reader
                  .query(key, versionQuery, Empty.INSTANCE)
                  .handle((version, failure) -> digestKey(key, version, failure)),
              DeliveryDigest::addDigest);
    }
    return sum;
  }

  private static DeliveryDigest digestKey(
      String key, QueryResult<Long> result, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause != null && !(cause instanceof OrgledgerException error && error.isLimitedToKey())) {
      throw new CompletionException(cause);
    }
    if (cause != null || result.status() != QueryResult.Status.OK) {
      return new DeliveryDigest(0, key);
    }
    long version = result.requireValue();
    return version == 0
        ? EMPTY
        : new DeliveryDigest(
            Hashing.xxh3_64().hashStream().putString(key).putLong(version).getAsLong(), null);
  }

  private DeliveryDigest addDigest(DeliveryDigest other) {
    return new DeliveryDigest(
        hashSum + other.hashSum, unreadableKey != null ? unreadableKey : other.unreadableKey);
  }
}
