package io.orgledger.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.embedded.ClockAdvancer;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClockRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes over keys whose heads lack {@code format1_erasure_searched}, as those of 0ae465f do. */
@Timeout(30)
@Tag("slow")
class ExpiredResultRemovalTest {
  private static final long EXPIRED_RESULT = 0x1234_5678_9abc_def1L;
  private static final Write<Long> INVOICE =
      Write.of("key", RequestId.of("invoice"), Counters.ADD, EXPIRED_RESULT);
  private static final Write<Long> WITHOUT_RESULT =
      Write.of("key", RequestId.of("without-result"), Counters.ADD, 1L).withoutStoredResult();

  private final InMemoryEnvironment environment = new InMemoryEnvironment();
  @AutoClose private final EventLoop loop = environment.createLoop(error -> {});
  private final ObjectStore store = environment.openStore(loop);

  @AutoClose
  private final StoreWorkers workers =
      StoreWorkers.open(
          StoreAccessSettings.DEFAULT,
          (workerLoop, index) ->
              new ForwardingObjectStore(environment.openStore(workerLoop)) {
                @Override
                public long getClockMillis() {
                  return hasStoreClock ? delegate.getClockMillis() : 0;
                }
              });

  private volatile boolean hasStoreClock = true;

  @Test
  void rewritesRunsOfMoreKeysThanMergePermits() throws Exception {
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "key-" + index).toList();
    RequestId eventId = RequestId.of("event", Instant.now());
    try (EmbeddedReplica replica = startReplica("first")) {
      for (String key : keys) {
        replica.submit(key, RequestId.of("invoice"), Counters.ADD, EXPIRED_RESULT).join();
        replica.submit(key, eventId, Counters.ADD, EXPIRED_RESULT).join();
      }
      new ClockAdvancer(environment, workers, List.of(replica))
          .advanceClock(Duration.ofDays(10).toMillis());
    }
    for (String key : keys) {
      rewriteSnapshot(key, snapshot -> snapshot.getBufferBuilder().clearFormat1ErasureSearched());
    }
    assertThat(countPagesWithExpiredResult()).isEqualTo(keys.size());

    try (EmbeddedReplica replica = startReplica("second")) {
      keys.forEach(key -> replica.getHolder(key).join());
      while (countPagesWithExpiredResult() > 0) {
        Thread.sleep(20);
      }
      for (String key : keys) {
        WriteResult<Long> retry = replica.submit(key, eventId, Counters.ADD, EXPIRED_RESULT).join();
        assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
        assertThat(retry.value()).isEqualTo(2 * EXPIRED_RESULT);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"23, true", "25, true", "25, false"})
  void exportsIdWithoutExpiredResultBeforeFirstTakeover(int runAgeHours, boolean hasStoreClock)
      throws Exception {
    saveRunOfEarlierRelease(runAgeHours);

    this.hasStoreClock = hasStoreClock;
    List<SavedRequest> exported = exportRequests("key");

    boolean isExpired = runAgeHours > 24;
    assertThat(exported)
        .filteredOn(request -> request.result().length > 0)
        .hasSize(isExpired ? 1 : 2);
    WriteResult<Long> retry = submitAfterRestore(exported, INVOICE);
    assertThat(retry.status())
        .isEqualTo(isExpired ? WriteResult.Status.UNAVAILABLE : WriteResult.Status.DUPLICATE);
    assertThat(retry.errorCode()).isEqualTo(isExpired ? ErrorCodes.UNAVAILABLE : "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defersReuseOfIdThatExpiredAfterTheConfirmedTime(boolean isExportedTwice) throws Exception {
    saveRun();
    rewriteSnapshot("key", snapshot -> setRunAge(snapshot, 240));
    if (isExportedTwice) {
      importRequests(new DirectStoreWriter(workers), "copy", exportRequests("key"));
      try (EmbeddedReplica replica = startReplica("second")) {
        replica.submit("copy", RequestId.of("later"), Counters.ADD, 1L).join();
        advanceTenDays(replica);
      }
      rewriteSnapshot("copy", snapshot -> setRunAge(snapshot, 240));
    }

    List<SavedRequest> exported = exportRequests(isExportedTwice ? "copy" : "key");

    for (Write<Long> write : List.of(INVOICE, WITHOUT_RESULT)) {
      WriteResult<Long> reuse = submitAfterRestore(exported, write);
      assertThat(reuse.status()).isEqualTo(WriteResult.Status.UNAVAILABLE);
      assertThat(reuse.errorMessage()).contains("saved over 24 hours ago");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false, SAVED", "20, false, DUPLICATE", "0, true, UNAVAILABLE"})
  void expiresExportedIdsByConfirmedClusterTime(
      int clusterLagHours, boolean isProvisional, WriteResult.Status expectedStatus)
      throws Exception {
    saveRunWithClusterTime(createTime(clusterLagHours, isProvisional));

    assertThat(submitAfterRestore(exportRequests("key"), INVOICE).status())
        .isEqualTo(expectedStatus);
  }

  @Test
  void exportsLiveResultOfFleetThatStoppedWhileProvisional() throws Exception {
    saveRunWithClusterTime(createTime(20, /* isProvisional= */ true));

    WriteResult<Long> retry = submitAfterRestore(exportRequests("key"), INVOICE);

    assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(retry.value()).isEqualTo(EXPIRED_RESULT);
  }

  @Test
  void defersReuseOfIdThatExpiredBeforeSecondUpgrade() throws Exception {
    saveRunWithClusterTime(
        createTime(20, /* isProvisional= */ true)
            .setMaxOffsetMillis(Duration.ofHours(20).toMillis()));

    assertThat(submitAfterRestore(exportRequests("key"), INVOICE).status())
        .isEqualTo(WriteResult.Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"0, false, SAVED", "20, false, DUPLICATE"})
  void expiresExportedIdsOnStoreWithoutClock(
      int clusterLagHours, boolean isProvisional, WriteResult.Status expectedStatus)
      throws Exception {
    hasStoreClock = false;
    expiresExportedIdsByConfirmedClusterTime(clusterLagHours, isProvisional, expectedStatus);
  }

  /** The run is new, and both clocks have jumped by 48 hours since its flush. */
  @Test
  void appliesNoRetryTwiceAfterExportWhileBothClocksAreAhead() throws Exception {
    saveRunOfEarlierRelease(48);

    assertThat(submitAfterRestore(exportRequests("key"), INVOICE).status())
        .isEqualTo(WriteResult.Status.UNAVAILABLE);
  }

  /** Format 1 erased the key after this run, and dropped the run with the erase request. */
  @Test
  void omitsErasedResultOnStoreWithoutClock() throws Exception {
    saveRunOfEarlierRelease(240);
    hasStoreClock = false;

    assertThat(exportRequests("key"))
        .as("exported erased results")
        .noneMatch(request -> request.version() == 1 && request.result().length > 0);
  }

  private void saveRun() {
    try (EmbeddedReplica replica = startReplica("first")) {
      replica.submit(INVOICE, Duration.ofSeconds(10)).join();
      replica.submit(WITHOUT_RESULT, Duration.ofSeconds(10)).join();
      replica.submit("key", RequestId.of("event", Instant.now()), Counters.ADD, 1L).join();
      advanceTenDays(replica);
    }
  }

  private static ClockRecord.Time.Builder createTime(int lagHours, boolean isProvisional) {
    return ClockRecord.Time.newBuilder()
        .setMillis(Instant.now().minus(Duration.ofHours(lagHours)).toEpochMilli())
        .setProvisional(isProvisional);
  }

  /** Saves a run that is 40 hours old by the wall clock. */
  private void saveRunWithClusterTime(ClockRecord.Time.Builder time) throws Exception {
    saveRun();
    rewriteSnapshot("key", snapshot -> setRunAge(snapshot, 40));
    putObject(
        ObjectNames.CLOCK,
        ObjectFormat.CLOCK.encode(ClockRecord.newBuilder().setRecent(time).build()));
  }

  private void advanceTenDays(EmbeddedReplica replica) {
    new ClockAdvancer(environment, workers, List.of(replica))
        .advanceClock(Duration.ofDays(10).toMillis());
  }

  private void saveRunOfEarlierRelease(int ageHours) throws Exception {
    saveRun();
    rewriteSnapshot(
        "key",
        snapshot -> {
          setRunAge(snapshot, ageHours);
          snapshot.clearConfirmedSeconds().getBufferBuilder().clearFormat1ErasureSearched();
        });
  }

  /** Also sets the key's confirmed time to that of the flush. */
  private static void setRunAge(Snapshot.Builder snapshot, int ageHours) {
    long flushSeconds = Instant.now().minus(Duration.ofHours(ageHours)).getEpochSecond();
    snapshot
        .setConfirmedSeconds(flushSeconds)
        .getIdRunsBuilder(0)
        .setFirstFlushSeconds(flushSeconds)
        .setLastFlushSeconds(flushSeconds);
  }

  private List<SavedRequest> exportRequests(String key) {
    return SavedRequests.scanRequests(new DirectStoreReader(workers), key);
  }

  private static void importRequests(StoreWriter writer, String key, List<SavedRequest> requests) {
    writer
        .importKey(
            key,
            content -> {
              content.restoreVersion(requests.size());
              requests.forEach(content::restoreRequest);
            })
        .join();
  }

  private static WriteResult<Long> submitAfterRestore(
      List<SavedRequest> exported, Write<Long> write) {
    try (InMemoryCluster restored = InMemoryCluster.start(Counters.APPLICATION, 1)) {
      importRequests(restored.getStoreWriter(), "key", exported);
      restored.getReplica(0).getHolder("key").join();
      return restored.getReplica(0).submit(write, Duration.ofSeconds(5)).join();
    }
  }

  private EmbeddedReplica startReplica(String name) {
    ReplicaBuilder builder =
        new ReplicaBuilder()
            .setName(name)
            .setStandbyDuration(Duration.ZERO)
            .addApplication(Counters.APPLICATION);
    var replica = new EmbeddedReplica(builder.createSettings(), environment);
    replica.start();
    return replica;
  }

  private void rewriteSnapshot(String key, Consumer<Snapshot.Builder> editor) throws Exception {
    String name = ObjectNames.getHeadName(key);
    Head.Builder head = ObjectFormat.HEAD.decode(name, readObject(name), Head.parser()).toBuilder();
    editor.accept(head.getSnapshotBuilder());
    putObject(name, ObjectFormat.HEAD.encode(head.build()));
  }

  private void putObject(String name, ByteString body) {
    var result = new CompletableFuture<>();
    store.put(name, body, PutCondition.NONE, result::complete);
    result.join();
  }

  private long countPagesWithExpiredResult() {
    String marker = new String(Codec.LONG.encode(EXPIRED_RESULT), ISO_8859_1);
    var result = new CompletableFuture<>();
    store.list("pages/", null, result::complete);
    List<String> names = ((Listed) result.join()).names();
    return names.stream()
        .filter(name -> readObject(name).toString(ISO_8859_1).contains(marker))
        .count();
  }

  private ByteString readObject(String name) {
    var result = new CompletableFuture<>();
    store.get(GetRequest.of(name), result::complete);
    return result.join() instanceof Found found ? found.body() : ByteString.EMPTY;
  }
}
