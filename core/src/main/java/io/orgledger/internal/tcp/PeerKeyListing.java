package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.StoreClient;
import java.util.Base64;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists the peer keys when a process starts, and whenever it reads them in quick succession, as
 * after a rotation. A GET for each pair of replicas would overload the first shard. Network thread
 * only.
 */
final class PeerKeyListing {
  /** A LIST has the price of 12.5 GETs. */
  static final int READS_PER_LISTING = 12;

  /** The response to a GET has the bytes of about this many listed names. */
  private static final int NAMES_PER_READ = 4;

  /** The single joins of a deploy stay below {@link #READS_PER_LISTING} in this time. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  /** The keys of crashed processes stay until a rotation, and must not fill the cache. */
  private static final int MAX_NAME_COUNT = PeerIdentity.MAX_CACHED_KEY_COUNT / 2;

  /** The base64 encoding of a certificate's hash. Other names need a GET for their certificate. */
  private static final Pattern HASH_NAME = Pattern.compile("[A-Za-z0-9_-]{43}");

  private final StoreClient client;
  private final Executor networkThread;
  private final BiConsumer<String, ByteString> onKeyListed;
  private long windowStartNanos;
  private int readCount;
  private boolean isListing;

  /** {@code onKeyListed} receives an object's name and the hash of its certificate. */
  PeerKeyListing(
      StoreClient client, Executor networkThread, BiConsumer<String, ByteString> onKeyListed) {
    this.client = client;
    this.networkThread = networkThread;
    this.onKeyListed = onKeyListed;
  }

  /**
   * Counts a GET that has found a key. An unknown caller therefore causes no listing. A listing
   * repeats the {@code knownKeyCount} keys, so it waits until the GETs have cost as many bytes.
   */
  void recordRead(long epoch, long nowNanos, int knownKeyCount) {
    if (isListing) {
      return;
    }
    if (readCount == 0 || nowNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      readCount = 0;
    }
    if (++readCount >= Math.max(READS_PER_LISTING, knownKeyCount / NAMES_PER_READ)) {
      listKeys(epoch);
    }
  }

  void listKeys(long epoch) {
    readCount = 0;
    isListing = true;
    listPage(ObjectNames.getPeerKeyPrefix(epoch), null, MAX_NAME_COUNT);
  }

  private void listPage(String prefix, @Nullable String token, int remainingCount) {
    client.listPage(
        prefix, token, page -> networkThread.execute(() -> addPage(prefix, page, remainingCount)));
  }

  private void addPage(String prefix, Listed page, int remainingCount) {
    for (String name : page.names()) {
      String encoded = name.substring(prefix.length());
      if (HASH_NAME.matcher(encoded).matches()) {
        onKeyListed.accept(name, ByteString.copyFrom(Base64.getUrlDecoder().decode(encoded)));
      }
    }
    isListing = page.continuationToken() != null && page.names().size() < remainingCount;
    if (isListing) {
      listPage(prefix, page.continuationToken(), remainingCount - page.names().size());
    }
  }
}
