package io.orgledger.internal.key;

import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.state.KeyState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The held keys. It finds a call's key by the hash that the call already has. The keys are their
 * own chain links, so a lookup has two cache misses fewer than in a map, and can be prefetched in
 * steps.
 */
final class HeldKeyIndex {
  private static final int INITIAL_BUCKET_COUNT = 64;

  /** Most calls are for other replicas' keys, and should find an empty bucket. */
  private static final int MIN_BUCKETS_PER_KEY = 4;

  private final Map<String, HeldKey> keysByName = new LinkedHashMap<>();
  private final long multiplier;
  private @Nullable HeldKey[] buckets = new HeldKey[INITIAL_BUCKET_COUNT];

  /** Creates an index. A random {@code seed} keeps clients from choosing keys of one bucket. */
  HeldKeyIndex(long seed) {
    multiplier = seed * 0x9e3779b97f4a7c15L | 1;
  }

  void addKey(HeldKey held) {
    keysByName.put(held.getKey(), held);
    if (keysByName.size() > buckets.length / MIN_BUCKETS_PER_KEY) {
      @Nullable HeldKey[] previous = buckets;
      buckets = new HeldKey[2 * previous.length];
      for (HeldKey first : previous) {
        for (HeldKey moved = first, next; moved != null; moved = next) {
          next = moved.nextInBucket;
          linkKey(moved);
        }
      }
    }
    linkKey(held);
  }

  /** Removes a key that is in the index. */
  void removeKey(HeldKey held) {
    int bucket = getBucket(held.keyHash);
    if (buckets[bucket] == held) {
      buckets[bucket] = held.nextInBucket;
    }
    for (HeldKey other = buckets[bucket]; other != null; other = other.nextInBucket) {
      if (other.nextInBucket == held) {
        other.nextInBucket = held.nextInBucket;
      }
    }
    held.nextInBucket = null;
    keysByName.remove(held.getKey());
  }

  Collection<HeldKey> getKeys() {
    return keysByName.values();
  }

  @Nullable HeldKey findKey(String key) {
    return keysByName.get(key);
  }

  @Nullable HeldKey findKey(Call call) {
    HeldKey held = buckets[getBucket(call.keyHash)];
    while (held != null && (held.keyHash != call.keyHash || !held.getKey().equals(call.getKey()))) {
      held = held.nextInBucket;
    }
    return held;
  }

  /** Loads what a group of calls will use. See {@link CpuCache}. */
  void touchStates(List<Call> calls) {
    @Nullable HeldKey[] candidates = new HeldKey[calls.size()];
    for (int index = 0; index < candidates.length; index++) {
      candidates[index] = buckets[getBucket(calls.get(index).keyHash)];
    }
    int sum = 0;
    for (HeldKey candidate : candidates) {
      sum += candidate == null ? 0 : candidate.touchFields();
    }
    KeyState[] states = new KeyState[candidates.length];
    Request[] requests = new Request[candidates.length];
    int stateCount = 0;
    for (int index = 0; index < candidates.length; index++) {
      HeldKey held = candidates[index];
      while (held != null && held.keyHash != calls.get(index).keyHash) {
        held = held.nextInBucket;
      }
      KeyState state = held == null ? null : held.getListing().getState();
      if (held != null && state != null) {
        sum += held.getKey().length() + held.getListing().touchFields();
        states[stateCount] = state;
        requests[stateCount++] = calls.get(index).request;
      }
    }
    for (int depth = 0; depth <= KeyState.MAX_TOUCH_DEPTH; depth++) {
      for (int index = 0; index < stateCount; index++) {
        sum += states[index].touchRequest(requests[index], depth);
      }
    }
    CpuCache.consumeValue(sum);
  }

  private void linkKey(HeldKey held) {
    int bucket = getBucket(held.keyHash);
    held.nextInBucket = buckets[bucket];
    buckets[bucket] = held;
  }

  private int getBucket(long keyHash) {
    return (int) ((keyHash * multiplier) >>> Integer.SIZE) & (buckets.length - 1);
  }
}
