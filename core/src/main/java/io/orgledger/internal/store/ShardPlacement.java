package io.orgledger.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Places objects on shards by the hash digits that follow {@code heads/}, {@code created/}, {@code
 * pages/}, {@code logs/} or {@code probes/}. A key's head, creation marker and pages therefore
 * share a shard, and so do a log's objects. Every other object is in the first shard. This
 * placement is part of the storage format.
 */
public final class ShardPlacement {
  public static final int ALL_SHARDS = -1;

  private static final List<String> SHARDED_PREFIXES =
      List.of(
          ObjectNames.HEAD_PREFIX,
          ObjectNames.CREATION_MARKER_PREFIX,
          ObjectNames.PAGE_PREFIX,
          ObjectNames.LOG_PREFIX,
          ObjectNames.PROBE_PREFIX);
  private static final int HASH_DIGIT_COUNT = 8;

  private ShardPlacement() {}

  /** Returns the shard of all names that start with {@code prefix}, or {@link #ALL_SHARDS}. */
  public static int findShard(String prefix, int shardCount) {
    for (String shardedPrefix : SHARDED_PREFIXES) {
      if (shardedPrefix.startsWith(prefix)) {
        return ALL_SHARDS;
      }
      if (prefix.startsWith(shardedPrefix)) {
        int endIndex = shardedPrefix.length() + HASH_DIGIT_COUNT;
        if (prefix.length() < endIndex) {
          return ALL_SHARDS;
        }
        byte[] digits = prefix.substring(shardedPrefix.length(), endIndex).getBytes(UTF_8);
        return Math.floorMod(Hashing.xxh3_64().hashBytesToLong(digits), shardCount);
      }
    }
    return 0;
  }

  /** Returns one name in each shard. The names differ by {@code key}, so erasures share none. */
  static List<String> listRetentionProbeNames(String key, int shardCount) {
    Map<Integer, String> namesByShard = new TreeMap<>();
    for (int number = 0; namesByShard.size() < shardCount; number++) {
      String name = ObjectNames.getRetentionProbeName(number == 0 ? key : key + number);
      namesByShard.putIfAbsent(findShard(name, shardCount), name);
    }
    return List.copyOf(namesByShard.values());
  }

  /** Returns the name of the probe object number {@code probeIndex} of a shard. */
  static String findProbeName(int shardIndex, int shardCount, int probeIndex) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> ObjectNames.PROBE_PREFIX + HexFormat.of().toHexDigits(number))
        .filter(name -> findShard(name, shardCount) == shardIndex)
        .skip(probeIndex)
        .findFirst()
        .orElseThrow();
  }
}
