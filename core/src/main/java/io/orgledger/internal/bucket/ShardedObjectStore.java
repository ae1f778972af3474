package io.orgledger.internal.bucket;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ShardPlacement;
import io.orgledger.internal.store.StoreCapabilities;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Spreads objects over shards by {@link ShardPlacement}. */
final class ShardedObjectStore implements ObjectStore {
  private final List<ObjectStore> shards;

  ShardedObjectStore(List<ObjectStore> shards) {
    this.shards = List.copyOf(shards);
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return shards.get(0).getCapabilities();
  }

  @Override
  public long getClockMillis() {
    return shards.get(0).getClockMillis();
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    shards.get(getShardIndex(request.name())).get(request, callback);
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    shards.get(getShardIndex(name)).put(name, body, condition, callback);
  }

  /** A listing of several shards visits them in turn, so it is sorted only within each shard. */
  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    int prefixShard = ShardPlacement.findShard(prefix, shards.size());
    if (prefixShard != ShardPlacement.ALL_SHARDS) {
      shards.get(prefixShard).list(prefix, continuationToken, callback);
      return;
    }
    // The token is "INDEX:TOKEN". It may come from a user's cursor, so any index selects a shard.
    String token = continuationToken == null ? "0:" : continuationToken;
    int separatorIndex = token.indexOf(':');
    String indexText = token.substring(0, Math.max(0, separatorIndex));
    int index = indexText.matches("[0-9]{1,6}") ? Integer.parseInt(indexText) % shards.size() : 0;
    String shardToken = token.substring(separatorIndex + 1);
    shards
        .get(index)
        .list(
            prefix,
            shardToken.isEmpty() ? null : shardToken,
            result ->
                callback.accept(result instanceof Listed page ? convertPage(index, page) : result));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    Map<Integer, List<String>> namesByShard = new TreeMap<>();
    for (String name : names) {
      namesByShard.computeIfAbsent(getShardIndex(name), unused -> new ArrayList<>()).add(name);
    }
    if (namesByShard.isEmpty()) {
      shards.get(0).delete(names, callback);
    }
    List<DeleteResult> results = new ArrayList<>();
    Consumer<DeleteResult> collectResult =
        result -> {
          results.add(result);
          if (results.size() == namesByShard.size()) {
            callback.accept(
                results.stream()
                    .filter(Failed.class::isInstance)
                    .findFirst()
                    .orElseGet(
                        () ->
                            Collections.max(
                                results,
                                Comparator.comparing(deleted -> ((Deleted) deleted).retention()))));
          }
        };
    namesByShard.forEach(
        (index, shardNames) -> shards.get(index).delete(shardNames, collectResult));
  }

  private Listed convertPage(int index, Listed page) {
    // Each shard has its own cluster object, but only the first is visible through this store.
    List<String> names =
        page.names().stream()
            .filter(name -> getShardIndex(name) == index || isForeignObject(name))
            .toList();
    if (page.continuationToken() != null) {
      return new Listed(names, index + ":" + page.continuationToken());
    }
    return new Listed(names, index + 1 < shards.size() ? (index + 1) + ":" : null);
  }

  /** Such an object can be in any shard, and fsck must see it there. */
  private static boolean isForeignObject(String name) {
    return name.startsWith(ObjectNames.HEAD_PREFIX) && !ObjectNames.isHeadName(name);
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public int getShardIndex(String name) {
    return Math.max(0, ShardPlacement.findShard(name, shards.size()));
  }
}
