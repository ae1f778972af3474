package io.orgledger.internal.store;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.store.ObjectStore.Listed;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the heads, creation markers or pages of a range of keys, and requests no name outside it.
 * The listing of {@link HashRange#ALL} is the store's own, with its tokens and its foreign objects.
 */
public final class RangeListing {
  private final StoreClient store;
  private final List<String> hashPrefixes;

  public RangeListing(StoreClient store, HashRange range) {
    this.store = store;
    hashPrefixes = range.listPrefixes();
  }

  /** Returns the order of a listing, for names of heads that may end after their hash. */
  public Comparator<String> getHeadOrder() {
    return Comparator.comparingInt(this::findPrefixIndex)
        .thenComparingInt(store::getShardIndex)
        .thenComparing(Comparator.naturalOrder());
  }

  /** Lists one page under {@code directory}; a null {@code token} starts a listing. */
  public void listPage(String directory, @Nullable String token, Consumer<Listed> callback) {
    if (hashPrefixes.size() == 1) {
      store.listPage(directory + hashPrefixes.get(0), token, callback);
      return;
    }
    // The token is "HASH_PREFIX/TOKEN". It may come from a user's cursor, so any text is accepted.
    String[] fields = (token == null ? "" : token).split("/", 2);
    int index = Math.max(0, hashPrefixes.indexOf(fields[0]));
    store.listPage(
        directory + hashPrefixes.get(index),
        fields.length == 2 ? fields[1] : null,
        page -> callback.accept(new Listed(page.names(), createNextToken(index, page))));
  }

  private @Nullable String createNextToken(int index, Listed page) {
    if (page.continuationToken() != null) {
      return hashPrefixes.get(index) + "/" + page.continuationToken();
    }
    return index + 1 < hashPrefixes.size() ? hashPrefixes.get(index + 1) : null;
  }

  private int findPrefixIndex(String headName) {
    int index = 0;
    while (index < hashPrefixes.size()
        && !headName.startsWith(hashPrefixes.get(index), ObjectNames.HEAD_PREFIX.length())) {
      index++;
    }
    return index;
  }
}
