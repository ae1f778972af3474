package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the raw bytes of every object for a key's earlier content, at the moment that a head
 * reports the key's erasure as complete, and of every later put. It must observe the store after
 * the audit.
 */
public final class ErasureCheck implements SimulatedStore.Observer {
  private final Map<String, Found> objects;
  private final StoreAudit audit;
  private final ReferenceModel model;
  private final Map<String, Long> completedVersions = new HashMap<>();

  /** The markers of all completed erasures. A retry of an unsaved write may store one again. */
  private final MarkerSet erasedMarkers = new MarkerSet();

  /** The searched buckets, each with the names that a loss of its data has affected. */
  private final Map<SimulatedStore, Set<String>> lostNamesByBucket = new LinkedHashMap<>();

  public ErasureCheck(Map<String, Found> objects, StoreAudit audit, ReferenceModel model) {
    this.objects = objects;
    this.audit = audit;
    this.model = model;
  }

  /** Searches {@code bucket} too, until {@link #removeZonalBucket}. */
  public void addZonalBucket(SimulatedStore bucket) {
    Set<String> lostNames = new HashSet<>();
    lostNamesByBucket.put(bucket, lostNames);
    bucket.addObserver(
        (request, previous, current) -> {
          if (lostNamesByBucket.containsKey(bucket) && !lostNames.contains(request.name())) {
            onPutAccepted(request, previous, current);
          }
        });
  }

  /** Returns the searched objects of each zonal bucket. */
  public List<Map<String, Found>> listZonalObjects() {
    List<Map<String, Found>> buckets = new ArrayList<>();
    lostNamesByBucket.forEach(
        (bucket, lostNames) -> {
          Map<String, Found> searched = new TreeMap<>(bucket.getObjects());
          searched.keySet().removeAll(lostNames);
          buckets.add(searched);
        });
    return buckets;
  }

  /**
   * Must precede the replacement of the objects of {@code bucket} by {@code restored}. Ends the
   * search of the names that this changes: such a name may lose the tombstone that rejects a
   * delayed put, or get a deleted segment back.
   */
  public void recordDataLoss(SimulatedStore bucket, Map<String, Found> restored) {
    Set<String> lostNames = lostNamesByBucket.get(bucket);
    if (lostNames != null) {
      Stream.concat(bucket.getObjects().keySet().stream(), restored.keySet().stream())
          .filter(name -> !Objects.equals(bucket.getObjects().get(name), restored.get(name)))
          .forEach(lostNames::add);
    }
  }

  /** Ends the search of a bucket that is declared destroyed. */
  public void removeZonalBucket(SimulatedStore bucket) {
    lostNamesByBucket.remove(bucket);
  }

  @Override
  public void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current) {
    String name = request.name();
    if (name.startsWith(ObjectNames.HEAD_PREFIX)) {
      checkHead(audit.getHead(ObjectNames.parseHeadName(name)));
    }
    if (!completedVersions.isEmpty() && erasedMarkers.occursIn(current.body())) {
      erasedMarkers.clear();
      completedVersions.forEach(
          (key, version) -> checkObjects(key, version, Map.of(name, current)));
    }
  }

  @Override
  public void onDeleted(String clientAddress, String name) {}

  /** Describes a key whose latest observed erasure is not complete; null if there is none. */
  public @Nullable String findPendingErasure(Iterable<String> keys) {
    for (String key : keys) {
      long version = model.getSavedErasureVersion(key);
      if (completedVersions.getOrDefault(key, 0L) < version) {
        return "erasure: key=%s: the erasure at version %d is pending".formatted(key, version);
      }
    }
    return null;
  }

  private void checkHead(Head head) {
    String key = head.getKey();
    long startedVersion = head.getSnapshot().getBuffer().getErasure().getVersion();
    check(
        !audit.isOnlyZonal(key, startedVersion),
        "rule 64: key=%s: a head has the erasure at version %d, but only zonal buckets have its record",
        key,
        startedVersion);
    long version = head.getSnapshot().getCompletedErasure().getVersion();
    long previousVersion = completedVersions.getOrDefault(key, 0L);
    check(
        version >= previousVersion,
        "erasure: key=%s: a head forgets the completion of version %d",
        key,
        previousVersion);
    if (version == previousVersion) {
      return;
    }
    completedVersions.put(key, version);
    checkObjects(key, version, objects);
    listZonalObjects().forEach(zonalObjects -> checkObjects(key, version, zonalObjects));
  }

  private void checkObjects(String key, long version, Map<String, Found> checkedObjects) {
    Set<Long> markers = model.getHistory(key).listContentBefore(version);
    erasedMarkers.addAll(markers);
    List<String> names = listObjectsWithMarkers(checkedObjects, markers);
    check(
        names.isEmpty(),
        "erasure: key=%s is complete at version %d, but %s has earlier content",
        key,
        version,
        String.join(" and ", names));
  }

  /** Returns the objects that have a value, result or message from below {@code version}. */
  public List<String> listObjectsWithContent(String key, long version) {
    return listObjectsWithMarkers(objects, model.getHistory(key).listContentBefore(version));
  }

  static List<String> listObjectsWithMarkers(Map<String, Found> objects, Set<Long> markers) {
    MarkerSet markerSet = new MarkerSet();
    markerSet.addAll(markers);
    return objects.entrySet().stream()
        .filter(object -> markerSet.occursIn(object.getValue().body()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Finds its markers as 8 big-endian bytes, and as 16 hexadecimal digits. */
  private static final class MarkerSet {
    private final Set<Long> markers = new HashSet<>();
    private final BitSet suffixes = new BitSet();

    void addAll(Set<Long> addedMarkers) {
      markers.addAll(addedMarkers);
      addedMarkers.forEach(marker -> suffixes.set((char) marker.longValue()));
    }

    void clear() {
      markers.clear();
      suffixes.clear();
    }

    boolean occursIn(ByteString body) {
      long byteWindow = 0;
      long hexWindow = 0;
      for (byte next : ZstdFrames.expandFrames(body.toByteArray())) {
        byteWindow = byteWindow << Byte.SIZE | Byte.toUnsignedLong(next);
        hexWindow = HexFormat.isHexDigit(next) ? hexWindow << 4 | HexFormat.fromHexDigit(next) : 0;
        if (contains(byteWindow) || contains(hexWindow)) {
          return true;
        }
      }
      return false;
    }

    private boolean contains(long window) {
      return suffixes.get((char) window) && markers.contains(window);
    }
  }
}
