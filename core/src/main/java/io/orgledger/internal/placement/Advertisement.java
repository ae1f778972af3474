package io.orgledger.internal.placement;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a member asks of placement and routing. Only the member itself changes it, and only from
 * feature level 3 on, since release 0.2.0 would place keys without it.
 *
 * @param revision grows with each change, so views merge by taking the higher one
 * @param configuredWeight the operator's setting
 * @param weight the member's share of the keys is proportional to this
 * @param pinnedKeyHashes keys that stay on the member whatever the scores
 * @param assignments keys that the member has pinned to others
 */
public record Advertisement(
    int revision,
    double configuredWeight,
    double weight,
    List<Long> pinnedKeyHashes,
    List<HotKey> hotKeys,
    LoadClass loadClass,
    List<KeyAssignment> assignments) {
  public static final double DEFAULT_WEIGHT = 1;
  public static final double MIN_WEIGHT = 0.001;
  public static final double MAX_WEIGHT = 1000;

  public static final Advertisement DEFAULT = of(DEFAULT_WEIGHT);

  /** Creates an advertisement without assignments. */
  public Advertisement(
      int revision,
      double configuredWeight,
      double weight,
      List<Long> pinnedKeyHashes,
      List<HotKey> hotKeys,
      LoadClass loadClass) {
    this(revision, configuredWeight, weight, pinnedKeyHashes, hotKeys, loadClass, List.of());
  }

  /** Returns the first advertisement of a log. */
  public static Advertisement of(double weight) {
    return new Advertisement(
        weight == DEFAULT_WEIGHT ? 0 : 1, weight, weight, List.of(), List.of(), LoadClass.NORMAL);
  }

  /** Returns whether the member has lowered its own weight. */
  public boolean isReduced() {
    return weight < configuredWeight;
  }

  /** Returns whether the member sheds keys or a load balancer's requests, or intends to. */
  public boolean isShedding() {
    return isReduced() || loadClass.compareTo(LoadClass.WITHDRAWN) >= 0;
  }

  /** Release 0.3.0 passes a claim on as {@code WITHDRAWN}, so the original replaces that copy. */
  Advertisement selectLater(Advertisement other) {
    boolean isOriginal =
        other.revision == revision
            && loadClass == LoadClass.WITHDRAWN
            && other.loadClass.compareTo(loadClass) > 0;
    return other.revision > revision || isOriginal ? other : this;
  }

  public Advertisement withRevision(int newRevision) {
    return new Advertisement(
        newRevision, configuredWeight, weight, pinnedKeyHashes, hotKeys, loadClass, assignments);
  }

  Advertisement withPinnedKey(long keyHash) {
    List<Long> keyHashes =
        Stream.concat(pinnedKeyHashes.stream(), Stream.of(keyHash)).distinct().toList();
    return new Advertisement(
        revision, configuredWeight, weight, keyHashes, hotKeys, loadClass, assignments);
  }

  public boolean pinsKey(long keyHash) {
    return !pinnedKeyHashes.isEmpty() && pinnedKeyHashes.contains(keyHash);
  }

  /** Returns whether a member scores equally for every key with this and with {@code other}. */
  public boolean hasSamePlacement(Advertisement other) {
    return weight == other.weight
        && pinnedKeyHashes.equals(other.pinnedKeyHashes)
        && assignments.equals(other.assignments);
  }

  /** Returns 0 for the default placement, as release 0.2.0 assumes. */
  long hashPlacement() {
    return hasSamePlacement(DEFAULT)
        ? 0
        : 31L * Double.hashCode(weight)
            + pinnedKeyHashes.hashCode()
            + assignments.stream().mapToLong(key -> key.keyHash() + key.logId()).sum();
  }

  /** Returns a hash of the placement and the hot keys; 0 for the default advertisement. */
  public long hashRouting() {
    return hashPlacement()
        + hotKeys.stream().mapToLong(key -> key.keyHash() + key.relayCount()).sum();
  }

  double getWeight(long keyHash) {
    return pinsKey(keyHash) ? Double.POSITIVE_INFINITY : weight;
  }
}
