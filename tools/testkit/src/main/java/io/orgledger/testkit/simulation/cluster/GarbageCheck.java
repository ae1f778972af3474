package io.orgledger.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.stream.StreamFormat;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the objects that an idle cluster should have retired or deleted. */
public final class GarbageCheck {
  /** The outputs of spills and merges wait for the next commit, which an idle log does not make. */
  private static final int MAX_PENDING_RUN_COUNT = 8;

  private static final int MIN_MERGE_INPUT_COUNT = 4;

  private final SimulatedCluster cluster;
  private final StoreAudit audit;
  private final Map<String, Long> firstSeenNanos = new HashMap<>();

  public GarbageCheck(SimulatedCluster cluster) {
    this.cluster = cluster;
    audit = cluster.getAudit();
  }

  /**
   * Describes a dead log that is not retired, its runs or member object, or a segment; null if
   * none.
   */
  public @Nullable String findLogGarbage() {
    String garbage = findGarbageExceptSegments();
    return garbage != null ? garbage : findSegment(name -> true);
  }

  /** Describes a segment that an earlier call saw at least {@code maxAge} ago; null if none. */
  public @Nullable String findOldSegment(Duration maxAge) {
    long nowNanos = cluster.getWorld().getNanos();
    return findSegment(
        name ->
            nowNanos - firstSeenNanos.computeIfAbsent(name, key -> nowNanos) >= maxAge.toNanos());
  }

  public @Nullable String findGarbageExceptSegments() {
    List<Long> liveLogIds =
        cluster.getLiveReplicas().stream()
            .flatMap(replica -> replica.getLogIds().stream())
            .toList();
    for (Root root : audit.getRoots()) {
      boolean isLive = liveLogIds.contains(root.getLogId());
      if (!isLive && root.getState() != LogState.LOG_STATE_RETIRED) {
        return "rule 9: the dead log %016x is still %s".formatted(root.getLogId(), root.getState());
      }
      List<String> runs =
          listObjects(ObjectNames.getRunPrefix(root.getLogId())).stream()
              .filter(
                  name -> !audit.referencesRun(root.getLogId(), name) && !audit.hasLandedLate(name))
              .toList();
      if (runs.size() > (isLive ? MAX_PENDING_RUN_COUNT : 0)) {
        return "rule 12: the unreferenced runs " + runs + " still exist";
      }
    }
    Set<String> members = listObjects(ObjectNames.MEMBER_PREFIX);
    return members.size() == liveLogIds.size()
        ? null
        : "the member objects of " + liveLogIds.size() + " logs are " + members;
  }

  private @Nullable String findSegment(Predicate<String> filter) {
    for (Root root : audit.getRoots()) {
      for (String name : listObjects(ObjectNames.getSlotPrefix(root.getLogId()))) {
        if (!isTombstone(name) && filter.test(name)) {
          return "rule 18: the segment " + name + " still exists";
        }
      }
    }
    return findZonalSegment(filter);
  }

  /** The segments of a deferred log wait for an erasure or fsck once its recoverer has died. */
  private @Nullable String findZonalSegment(Predicate<String> filter) {
    for (Map<String, Found> objects : cluster.getErasures().listZonalObjects()) {
      for (Map.Entry<String, Found> object : objects.entrySet()) {
        ObjectNames.SlotName slot = ObjectNames.parseSlotName(object.getKey());
        if (slot != null
            && !isTombstone(object.getKey(), object.getValue())
            && listObjects(ZonalNames.getUncollectedLogName(slot.logId())).isEmpty()
            && filter.test(object.getKey())) {
          return "rule 32: the zonal segment " + object.getKey() + " still exists";
        }
      }
    }
    return null;
  }

  /**
   * Describes a key whose holder has left pages of its own round behind; null if none. A merge of
   * the id index waits for the next checkpoint, and is about as large as the pages it replaces.
   */
  public @Nullable String findPageGarbage(List<String> keys) {
    for (String key : keys) {
      Head head = audit.getHead(key);
      Set<String> reachable = findReachablePages(head);
      List<String> garbage =
          listObjects(ObjectNames.getPagePrefix(key) + head.getRound() + "-").stream()
              .filter(name -> !reachable.contains(name) && !audit.hasLandedLate(name))
              .toList();
      if (sumSizes(garbage) > computeMergeAllowanceBytes(head)) {
        return "rule 12: key=%s has %d reachable pages, and %d unreachable ones of its round"
            .formatted(key, reachable.size(), garbage.size());
      }
    }
    return null;
  }

  /** Returns the pages of {@code key}, of any round, that its head does not reach. */
  public List<String> listUnreachablePages(String key) {
    Set<String> reachable = findReachablePages(audit.getHead(key));
    return listObjects(ObjectNames.getPagePrefix(key)).stream()
        .filter(name -> !reachable.contains(name))
        .toList();
  }

  /** Walks the pages within one instant, and throws if one is absent or damaged. */
  private Set<String> findReachablePages(Head head) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    StoreClient store =
        new StoreClient(
            new InMemoryObjectStore(cluster.getWorld().getStore().getObjects(), tasks::add, 1),
            cluster.getReaderProcess(),
            () -> true);
    List<PageAuditor.Audit> results = new ArrayList<>();
    try {
      new PagedStateStore(
              cluster.getReaderProcess(), store, store, new Metrics(), StateSettings.TINY)
          .verifyPages(head.getKey(), head.getSnapshot(), results::add);
    } catch (CorruptObjectException e) {
      throw new Violation("key=" + head.getKey() + ": " + e.getMessage());
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    PageAuditor.Audit result = results.get(0);
    Violation.check(
        result.failures().isEmpty(),
        "rule 12: the head of key=%s reaches %s",
        head.getKey(),
        result.failures().values());
    return result.reachableNames();
  }

  /** Returns how large the outputs of merges that no checkpoint has published can be. */
  private long computeMergeAllowanceBytes(Head head) {
    List<IdRun> runs = head.getSnapshot().getIdRunsList();
    List<String> idPages = new ArrayList<>();
    for (IdRun run : runs) {
      for (IdRun.Page page : run.getPagesList()) {
        idPages.add(ObjectNames.getPageName(head.getKey(), run.getRound(), page.getPageId()));
      }
    }
    // An output can have more pages than its inputs, and each page has a filter and frames.
    return runs.size() < MIN_MERGE_INPUT_COUNT ? 0 : 2 * sumSizes(idPages);
  }

  private boolean isTombstone(String name) {
    return isTombstone(name, requireNonNull(cluster.getWorld().getStore().getObjects().get(name)));
  }

  private static boolean isTombstone(String name, Found slot) {
    try {
      return StreamFormat.decodeSlot(name, slot.body()).getTombstone();
    } catch (CorruptObjectException e) {
      throw new Violation(String.valueOf(e.getMessage()));
    }
  }

  private long sumSizes(Collection<String> names) {
    Map<String, Found> objects = cluster.getWorld().getStore().getObjects();
    return names.stream().mapToLong(name -> requireNonNull(objects.get(name)).body().size()).sum();
  }

  private Set<String> listObjects(String prefix) {
    return cluster
        .getWorld()
        .getStore()
        .getObjects()
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .keySet();
  }
}
