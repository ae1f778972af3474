package io.orgledger.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks safety rule 38 at each accepted put: the version of a frame is never above the cluster's
 * level, and never below that of the frames whose data it replaces or carries. So a process of an
 * earlier release, which writes a lower version, has dropped nothing of the latest level.
 */
public final class FeatureLevelAudit implements SimulatedStore.Observer {
  private final Map<String, Found> objects;
  private final StoreAudit audit;

  private final Map<String, Long> firstLatestVersionsByKey = new HashMap<>();

  private final Map<String, Long> savedVersionsByKey = new HashMap<>();

  /** Creates an observer that must follow that of {@code audit}. */
  public FeatureLevelAudit(Map<String, Found> objects, StoreAudit audit) {
    this.audit = audit;
    this.objects = objects;
  }

  @Override
  public void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current) {
    String name = request.name();
    if (ObjectNames.isSlotName(name)) {
      recordSavedVersions(/* hasLatestLevel= */ false);
    }
    if (!name.equals(ObjectNames.CLUSTER)
        && !ObjectNames.isHeadName(name)
        && !ObjectNames.isRootName(name)) {
      return;
    }
    int version = ObjectFormat.getVersion(current.body());
    int previousVersion = previous == null ? 0 : ObjectFormat.getVersion(previous.body());
    int level = ObjectFormat.getVersion(requireNonNull(objects.get(ObjectNames.CLUSTER)).body());
    Violation.check(
        version <= level, "rule 38: %s has version %d at feature level %d", name, version, level);
    Violation.check(
        version >= previousVersion,
        "rule 38: version %d of %s replaces version %d",
        version,
        name,
        previousVersion);
    if (ObjectNames.isHeadName(name)) {
      checkHead(name, current, version);
    } else {
      recordSavedVersions(version >= FeatureLevel.LATEST.getNumber());
    }
  }

  private void recordSavedVersions(boolean hasLatestLevel) {
    savedVersionsByKey.replaceAll(
        (key, previousVersion) -> {
          if (hasLatestLevel && audit.getSavedVersion(key) > previousVersion) {
            firstLatestVersionsByKey.putIfAbsent(key, previousVersion + 1);
          }
          return audit.getSavedVersion(key);
        });
  }

  private void checkHead(String name, Found current, int frameVersion) {
    Head head;
    try {
      head = ObjectFormat.HEAD.decode(name, current.body(), Head.parser());
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
    savedVersionsByKey.put(head.getKey(), audit.getSavedVersion(head.getKey()));
    Long firstVersion = firstLatestVersionsByKey.get(head.getKey());
    Violation.check(
        frameVersion >= FeatureLevel.LATEST.getNumber()
            || firstVersion == null
            || head.getSnapshot().getBuffer().getLastVersion() < firstVersion,
        "rule 38: key=%s: a head of version %d carries write %s, which has the latest level",
        head.getKey(),
        frameVersion,
        firstVersion);
  }
}
