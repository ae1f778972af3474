package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Empty;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.execution.StateReader;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.history.ArchiveReader;
import io.orgledger.internal.history.ArchiveResult;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.PartitionCursor;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateEntry;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.audit.StandbyAudit;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a standby with its primary and with the model: at each erasure, and after a promotion.
 */
public final class StandbyCheck {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  private final SimulatedWorld world;
  private final SimulatedStore standby;
  private final ReferenceModel model;
  private final StandbyAudit audit;
  private final SimulatedProcess process;
  private final StoreClient primaryClient;
  private final StoreClient standbyClient;

  /** The version of each key up to which no erasure is checked; null until keys are copied. */
  private @Nullable Map<String, Long> checkedVersions;

  /** One key of either cluster. */
  private record Contents(KeyState state, List<StateEntry> entries, List<StoredRequest> requests) {}

  /** {@code modelKeys} are the keys of the {@link SimulatedApplication}. */
  public StandbyCheck(
      SimulatedWorld world,
      SimulatedStore standby,
      StoreAudit primaryAudit,
      ReferenceModel model,
      List<String> modelKeys) {
    this.world = world;
    this.standby = standby;
    this.model = model;
    audit = new StandbyAudit(primaryAudit);
    process = world.startProcess("standby-check");
    primaryClient = new StoreClient(process.getStore(), process, () -> true);
    standbyClient = new StoreClient(standby.createClient(process), process, () -> true);
    world
        .getStore()
        .addObserver(
            (request, previous, current) -> {
              audit.auditPrimaryPut(request.name(), current);
              if (ObjectNames.isHeadName(request.name())) {
                checkErasure(primaryAudit.getHead(ObjectNames.parseHeadName(request.name())));
              }
            });
    standby.addObserver(
        (request, previous, current) -> {
          audit.auditStandbyPut(request.name(), current);
          StandbyProgress progress = audit.findProgress();
          if (checkedVersions == null
              && progress != null
              && progress.getPhase() == StandbyProgress.Phase.PHASE_FOLLOWING) {
            checkedVersions =
                modelKeys.stream()
                    .collect(Collectors.toMap(key -> key, primaryAudit::getSavedVersion));
          }
        });
  }

  public StandbyAudit getAudit() {
    return audit;
  }

  private void checkErasure(Head head) {
    long version = head.getSnapshot().getCompletedErasure().getVersion();
    if (checkedVersions != null
        && version > checkedVersions.getOrDefault(head.getKey(), Long.MAX_VALUE)) {
      checkedVersions.put(head.getKey(), version);
      checkErased(head.getKey(), version, standby.getObjects());
    }
  }

  private void checkErased(String key, long version, Map<String, Found> objects) {
    List<String> names =
        ErasureCheck.listObjectsWithMarkers(
            objects, model.getHistory(key).listContentBefore(version));
    check(
        names.isEmpty(),
        "rule 55: key=%s is erased at version %d, but the standby's %s has earlier content",
        key,
        version,
        names);
  }

  /**
   * Checks a key of the promoted standby against the fenced primary, and returns its entries.
   *
   * @param minVersion the version that the key must have, besides those up to the cut
   */
  public List<StateEntry> checkKey(String key, boolean isModelKey, long minVersion) {
    Contents copy = readContents(standbyClient, key);
    Contents original = readContents(primaryClient, key);
    long version = copy.state().getVersion();
    long cutVersion =
        audit.getArchivedTimes(key).entrySet().stream()
            .filter(entry -> entry.getValue() <= audit.getCutTime())
            .mapToLong(Map.Entry::getKey)
            .max()
            .orElse(0);
    check(
        version >= Math.max(minVersion, cutVersion),
        "rules 54, 56 and 57: key=%s has version %d, but the cut has %d, and the primary has confirmed %d",
        key,
        version,
        cutVersion,
        minVersion);
    if (isModelKey && version > 0) {
      model.getHistory(key).observe(observeState(key, original.state()));
      model.getHistory(key).observe(observeState(key, copy.state()));
    }
    if (version == original.state().getVersion()) {
      check(
          copy.entries().equals(original.entries())
              && copy.state().getNextDueMillis() == original.state().getNextDueMillis()
              && copy.state().getDelayStartMillis() == original.state().getDelayStartMillis()
              && copy.state().getErasure().getVersion()
                  == original.state().getErasure().getVersion(),
          "rule 54: key=%s differs from the primary's at version %d",
          key,
          version);
    }
    long erasedVersion = original.state().getErasure().getVersion();
    List<StoredRequest> expected = normalizeRequests(original.requests(), version, erasedVersion);
    List<StoredRequest> actual = normalizeRequests(copy.requests(), Long.MAX_VALUE, erasedVersion);
    check(
        actual.equals(expected),
        "promise 6: key=%s has the request ids %s, expected %s",
        key,
        actual,
        expected);
    check(!copy.state().isErasurePending(), "rule 55: key=%s is idle with a pending erasure", key);
    if (isModelKey) {
      // The replicas apply the last erasures to the archive.
      Map<String, Found> objects = new TreeMap<>(standby.getObjects());
      objects.keySet().removeIf(name -> name.startsWith(ObjectNames.HISTORY_PREFIX));
      checkErased(key, copy.state().getErasure().getVersion(), objects);
    }
    return copy.entries();
  }

  /** A record has no submission tag, and the primary may have had a later erasure. */
  private static List<StoredRequest> normalizeRequests(
      List<StoredRequest> requests, long maxVersion, long erasedVersion) {
    return requests.stream()
        .filter(request -> request.version() <= maxVersion)
        .map(request -> request.hideErasedContent(erasedVersion))
        .map(
            request ->
                new StoredRequest(
                    request.idHigh(),
                    request.idLow(),
                    request.requestHash(),
                    request.timestampMillis(),
                    request.version(),
                    request.result(),
                    request.rejected(),
                    request.round(),
                    /* submissionTag= */ 0))
        .sorted(Comparator.comparingLong(StoredRequest::version))
        .toList();
  }

  /**
   * Checks that the archive has the records of {@code keys} up to the cut, and that fsck passes.
   */
  public void checkBucket(List<String> keys) {
    Map<String, Map<Long, Long>> timesByVersionByKey = new HashMap<>();
    for (int partition = 0; partition < HistoryNames.PARTITION_COUNT; partition++) {
      for (ChangeRecord record : readPartition(partition)) {
        timesByVersionByKey
            .computeIfAbsent(record.getKey(), unused -> new TreeMap<>())
            .put(record.getVersion(), record.getTime());
      }
    }
    for (String key : keys) {
      Map<Long, Long> expected =
          new TreeMap<>(audit.getArchivedTimes(key).tailMap(audit.getErasureVersion(key)));
      expected.values().removeIf(time -> time > audit.getCutTime());
      Map<Long, Long> actual = new TreeMap<>(timesByVersionByKey.getOrDefault(key, Map.of()));
      actual.keySet().removeIf(version -> version < audit.getErasureVersion(key));
      check(
          actual.equals(expected),
          "rule 54: key=%s has the records %s, expected %s",
          key,
          actual,
          expected);
    }
    List<Finding> findings = new ArrayList<>();
    this.<Boolean>waitForResult(
        callback ->
            new BucketChecker(
                    process,
                    standby.createClient(process),
                    8,
                    64 << 20,
                    /* collects= */ false,
                    findings::add)
                .start(() -> callback.accept(true)));
    check(
        findings.stream().noneMatch(finding -> finding.kind().isDamage()),
        "the promoted standby is damaged: %s",
        findings);
  }

  private List<ChangeRecord> readPartition(int partition) {
    List<ChangeRecord> records = new ArrayList<>();
    var reader = new ArchiveReader(process, standbyClient);
    for (PartitionCursor next = PartitionCursor.OLDEST; next != null; ) {
      PartitionCursor cursor = next;
      ArchiveResult result =
          waitForResult(
              callback ->
                  reader.readPartition(partition, cursor, Long.MAX_VALUE, 1 << 20, callback));
      if (!(result instanceof ArchiveResult.PartitionRecords page)) {
        throw new Violation("cannot read the standby's history: " + result);
      }
      records.addAll(page.records());
      next = page.hasMore() ? page.cursor() : null;
    }
    return records;
  }

  private Contents readContents(StoreClient store, String key) {
    var states = new PagedStateStore(process, store, store, new Metrics(), StateSettings.DEFAULT);
    var memory =
        new ReadReservation(
            new MemoryBudget(Integer.MAX_VALUE).getAccount("read", MemoryBudget.Priority.LOAD),
            process);
    StoredKeyLoader.Result result =
        waitForResult(callback -> new StoredKeyLoader(store, states).load(key, memory, callback));
    check(!(result instanceof StoredKeyLoader.Corrupt), "cannot read key=%s: %s", key, result);
    KeyState state =
        result instanceof StoredKeyLoader.Loaded loaded
            ? loaded.state()
            : states.openEmptyState(key);
    List<StoredRequest> requests = new ArrayList<>();
    for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
      long cursor = next.getAsLong();
      RequestBatch batch = readPages(state, pins -> state.scanRequests(cursor, pins));
      requests.addAll(batch.requests());
      next = batch.nextCursor();
    }
    return new Contents(
        state,
        readPages(
            state, pins -> state.scan("", null, Direction.ASCENDING, Integer.MAX_VALUE, pins)),
        requests);
  }

  private Observation observeState(String key, KeyState state) {
    return readPages(
        state,
        pins ->
            SimulatedApplication.observeState(
                new StateReader(key, state, pins, 0), Empty.INSTANCE));
  }

  private <T> T readPages(KeyState state, Function<PagePins, T> reader) {
    var pins = new PagePins();
    while (true) {
      try {
        return reader.apply(pins);
      } catch (PageMissException e) {
        LoadResult result = waitForResult(callback -> state.loadPages(pins, callback));
        check(!(result instanceof PageFailure), "cannot load a page: %s", result);
      }
    }
  }

  private <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    process.execute(() -> operation.accept(results::add));
    world.waitUntil(() -> !results.isEmpty(), READ_TIMEOUT);
    return results.get(0);
  }
}
