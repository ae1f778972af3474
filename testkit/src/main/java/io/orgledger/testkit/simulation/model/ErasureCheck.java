package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the raw bytes of every object for a key's earlier content, at the moment that a head
 * reports the key's erasure as complete. It must observe the store after the audit.
 */
public final class ErasureCheck implements SimulatedStore.Observer {
  private final Map<String, Found> objects;
  private final StoreAudit audit;
  private final ReferenceModel model;
  private final Map<String, Long> completedVersions = new HashMap<>();

  /** Pages whose put landed after their round had ended, which no holder can wait for. */
  private final Set<String> latePages = new HashSet<>();

  public ErasureCheck(Map<String, Found> objects, StoreAudit audit, ReferenceModel model) {
    this.objects = objects;
    this.audit = audit;
    this.model = model;
  }

  @Override
  public void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current) {
    String name = request.name();
    if (name.startsWith(ObjectNames.HEAD_PREFIX)) {
      checkHead(audit.getHead(ObjectNames.parseHeadName(name)));
    } else if (name.startsWith(ObjectNames.PAGE_PREFIX)) {
      String encodedKey = name.substring(ObjectNames.PAGE_PREFIX.length(), name.lastIndexOf('/'));
      Head head = audit.getHead(ObjectNames.parseHeadName(ObjectNames.HEAD_PREFIX + encodedKey));
      // Only a put that lands during the holder's last steps can escape them.
      if (ObjectNames.parsePageRound(name).orElseThrow() < head.getRound()
          && head.getSnapshot().getBuffer().hasErasure()) {
        latePages.add(name);
      }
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

  /** Returns whether a delayed put stored the object after its writer's round or log had ended. */
  public boolean hasLandedLate(String name) {
    return audit.hasLandedLate(name) || latePages.contains(name);
  }

  private void checkHead(Head head) {
    String key = head.getKey();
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
    for (String name : listObjectsWithContent(key, version)) {
      check(
          hasLandedLate(name),
          "erasure: key=%s is complete at version %d, but %s has earlier content",
          key,
          version,
          name);
    }
  }

  /** Returns the objects that have a value, result or message from below {@code version}. */
  public List<String> listObjectsWithContent(String key, long version) {
    return listObjectsWithMarkers(objects, model.getHistory(key).listContentBefore(version));
  }

  /** Finds the {@code markers} as 8 big-endian bytes, and as 16 hexadecimal digits. */
  static List<String> listObjectsWithMarkers(Map<String, Found> objects, Set<Long> markers) {
    boolean[] hasSuffix = new boolean[1 << Character.SIZE];
    markers.forEach(marker -> hasSuffix[(char) marker.longValue()] = true);
    LongPredicate isMarker = window -> hasSuffix[(char) window] && markers.contains(window);
    return objects.entrySet().stream()
        .filter(object -> containsMarker(object.getValue().body(), isMarker))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean containsMarker(ByteString body, LongPredicate isMarker) {
    long byteWindow = 0;
    long hexWindow = 0;
    for (byte next : body.toByteArray()) {
      byteWindow = byteWindow << Byte.SIZE | Byte.toUnsignedLong(next);
      hexWindow = HexFormat.isHexDigit(next) ? hexWindow << 4 | HexFormat.fromHexDigit(next) : 0;
      if (isMarker.test(byteWindow) || isMarker.test(hexWindow)) {
        return true;
      }
    }
    return false;
  }
}
