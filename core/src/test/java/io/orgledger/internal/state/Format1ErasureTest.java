package io.orgledger.internal.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.Format1ErasureSearch;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.RewriteStatus;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Erases snapshots that lack the fields which format 2 added. */
class Format1ErasureTest {
  private static final ByteString ENTRY = ByteString.copyFromUtf8("entry-marker");
  private static final ByteString RESULT = ByteString.copyFromUtf8("result-marker");
  private static final ByteString EVENT_RESULT = ByteString.copyFromUtf8("event");
  private static final long ROUND = 2;

  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private final List<Request> requests = new ArrayList<>();

  private Snapshot.Builder createSnapshot() {
    return createSnapshot(/* eraseVersion= */ 0);
  }

  /** The request of {@code eraseVersion} has the hash of the ledger's erase command. */
  private Snapshot.Builder createSnapshot(int eraseVersion) {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    for (int index = 0; index < 100; index++) {
      Request.Builder builder = fixture.createRequest();
      if (index + 1 == eraseVersion) {
        builder.setRequestHash(Format1ErasureSearch.ERASE_REQUEST_HASH);
      }
      Request request = builder.build();
      requests.add(request);
      state.applyWrite(
          List.of(new Mutation("name-" + index, ENTRY)),
          List.of(StoredRequest.of(request, RESULT, /* rejected= */ false)),
          fixture.wallMillis,
          0);
    }
    Snapshot.Builder snapshot = fixture.saveCheckpoint(state, 1).toBuilder().clearCollisions();
    snapshot.getBufferBuilder().clearFormat1ErasureSearched();
    state.discard();
    fixture.runUntilIdle();
    for (IdRun.Builder run : snapshot.getIdRunsBuilderList()) {
      run.clearLastVersion().clearFirstResultVersion();
    }
    assertThat(isStored(ENTRY) && isStored(RESULT)).isTrue();
    return snapshot;
  }

  private boolean isStored(ByteString marker) {
    return fixture.objects.values().stream()
        .anyMatch(object -> object.body().toString(ISO_8859_1).contains(marker.toStringUtf8()));
  }

  private void completeErasure(KeyState state) {
    for (int count = 0; count < 100 && state.isErasurePending(); count++) {
      KeyState.ErasureStep step = state.advanceErasure(ROUND);
      if (step instanceof KeyState.PurgeLogs purge) {
        purge.onPurged().run();
      } else if (step instanceof KeyState.SaveCheckpoint) {
        Head head =
            Head.newBuilder()
                .setRound(ROUND)
                .setSnapshot(fixture.saveCheckpoint(state, ROUND))
                .build();
        fixture.objects.put(
            ObjectNames.getHeadName(StateFixture.KEY),
            new Found(ObjectFormat.HEAD.encode(head), "etag"));
      }
      fixture.runUntilIdle();
    }
    assertThat(state.isErasurePending()).isFalse();
  }

  @Test
  void removesResultsFromRunsThatDoNotSayWhetherTheyHaveAny() {
    KeyState state = fixture.openCold(createSnapshot().build());
    state.applyWrite(List.of(Mutation.CLEAR), List.of(), fixture.wallMillis, 0);

    completeErasure(state);

    assertThat(isStored(ENTRY) || isStored(RESULT)).isFalse();
    for (int index = 0; index < requests.size(); index++) {
      assertThat(fixture.findRequest(state, requests.get(index)))
          .isEqualTo(new RequestLookup.Duplicate(index + 1, ByteString.EMPTY, false));
    }
  }

  @Test
  void retriesRewriteOfRunsAfterFailedRead() {
    KeyState state = fixture.openCold(createSnapshot().build());
    state.applyWrite(List.of(Mutation.CLEAR), List.of(), fixture.wallMillis, 0);
    Map<String, Found> intactObjects = Map.copyOf(fixture.objects);
    fixture.objects.replaceAll((name, object) -> new Found(object.body().substring(1), "damaged"));
    fixture.saveCheckpoint(state, ROUND);
    fixture.objects.putAll(intactObjects);

    fixture.advanceClocks(Duration.ofSeconds(10));
    completeErasure(state);

    assertThat(isStored(RESULT)).isFalse();
  }

  @Test
  void hidesResultsBeforeEraseRequestFromTheFirstRetryOn() {
    assertResultsStartAt(fixture.openCold(createSnapshot(60).build()), 60);
  }

  @Test
  void removesOnlyResultsBeforeEraseRequestAndSearchesOnce() {
    KeyState state = fixture.openCold(createSnapshot(60).build());
    assertThat(state.needsFormat1ErasureSearch()).isTrue();

    assertThat(fixture.read(state, pins -> state.scanRequests(0, pins)).requests())
        .allMatch(request -> request.result().isEmpty() == (request.version() < 60));
    completeErasure(state);

    Snapshot snapshot = state.encodeSnapshot();
    assertThat(snapshot.getCompletedErasure().getVersion()).isEqualTo(60);
    assertThat(Format1ErasureSearch.findFirstResultVersion(snapshot.getIdRunsList())).isEqualTo(60);
    KeyState reopened = fixture.openCold(snapshot);
    assertThat(reopened.needsFormat1ErasureSearch()).isFalse();
    assertResultsStartAt(reopened, 60);
    assertThat(fixture.<ByteString>read(reopened, pins -> reopened.get("name-99", pins)))
        .isEqualTo(ENTRY);
  }

  @Test
  void startsErasureAtSearchTimeWithoutClusterClock() {
    Snapshot snapshot = createSnapshot(60).build();
    fixture.startReplica();
    KeyState state = fixture.openCold(snapshot);

    fixture.read(state, pins -> state.scanRequests(0, pins));

    assertThat(state.getErasure().getTimeMillis()).isEqualTo(fixture.wallMillis);
  }

  @Test
  void importsErasureWithStartTimeBeforeTheExport() {
    var requests = fixture.listRequests(fixture.openCold(createSnapshot(60).build()));
    var image = new StateImage(100, 0, Collections.emptyIterator(), requests.iterator(), 0);

    KeyState imported = fixture.openCold(fixture.build(ROUND, image));

    assertThat(imported.getErasure().getVersion()).isEqualTo(60);
    assertThat(imported.getErasure().getTimeMillis()).isZero();
  }

  /** Returns one run, with {@link #RESULT} under an id without a timestamp, and {@code event}. */
  private Snapshot createSharedRun(Request event, boolean isSearched) {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    for (StoredRequest request :
        List.of(
            StoredRequest.of(fixture.createRequest().build(), RESULT),
            StoredRequest.of(event, EVENT_RESULT))) {
      state.applyWrite(List.of(), List.of(request), fixture.wallMillis, 0);
    }
    state.requestIdFlush();
    Snapshot.Builder snapshot = fixture.saveCheckpoint(state, 1).toBuilder();
    snapshot.getBufferBuilder().setFormat1ErasureSearched(isSearched);
    return snapshot.build();
  }

  private Request createEvent() {
    return fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
  }

  private RewriteStatus removeExpiredResults(KeyState state) {
    fixture.listRequests(state);
    for (int count = 0; count < 10; count++) {
      state.removeExpiredResults(ROUND);
      fixture.runUntilIdle();
    }
    return state.removeExpiredResults(ROUND);
  }

  @Test
  void removesExpiredResultWithoutEraseRequest() {
    Request event = createEvent();
    Snapshot snapshot = createSharedRun(event, /* isSearched= */ false);
    fixture.advanceClocks(Duration.ofDays(10));
    KeyState interrupted = fixture.openCold(snapshot);
    fixture.listRequests(interrupted);
    KeyState state = fixture.openCold(fixture.saveCheckpoint(interrupted, 1));

    assertThat(removeExpiredResults(state)).isEqualTo(RewriteStatus.FINISHED);
    KeyState reopened = fixture.openCold(fixture.saveCheckpoint(state, ROUND));

    assertThat(isStored(RESULT)).isFalse();
    assertThat(reopened.needsFormat1ErasureSearch()).isFalse();
    assertThat(reopened.getRequestFloorMillis()).isZero();
    assertThat(fixture.findRequest(reopened, event))
        .isEqualTo(new RequestLookup.Duplicate(2, EVENT_RESULT, false));
  }

  @ParameterizedTest
  @CsvSource({"true, 240", "false, 23"})
  void rewritesNoRunThatIsSearchedOrRecent(boolean isSearched, int ageHours) {
    Snapshot snapshot = createSharedRun(createEvent(), isSearched);
    fixture.advanceClocks(Duration.ofHours(ageHours));
    KeyState state = fixture.openCold(snapshot);

    assertThat(removeExpiredResults(state)).isEqualTo(RewriteStatus.FINISHED);

    Snapshot saved = fixture.saveCheckpoint(state, ROUND);
    assertThat(saved.getIdRunsList()).isEqualTo(snapshot.getIdRunsList());
    assertThat(saved.getBuffer().getFormat1ErasureSearched()).isTrue();
  }

  @Test
  void keepsResultUntilClusterClockConfirmsExpiry() {
    PagedStateStore replica = fixture.startReplica();
    Snapshot snapshot = createSharedRun(createEvent(), /* isSearched= */ false);
    fixture.wallMillis += Duration.ofDays(10).toMillis();
    fixture.storeMillis = fixture.wallMillis;
    KeyState state = fixture.open(replica, snapshot);
    fixture.runReplicas(Duration.ofHours(23));

    assertThat(removeExpiredResults(state)).isEqualTo(RewriteStatus.DEFERRED);
    assertThat(fixture.saveCheckpoint(state, ROUND).getBuffer().getFormat1ErasureSearched())
        .isFalse();
    assertThat(isStored(RESULT)).isTrue();

    fixture.runReplicas(Duration.ofHours(2));
    assertThat(removeExpiredResults(state)).isEqualTo(RewriteStatus.FINISHED);
    fixture.saveCheckpoint(state, ROUND);
    assertThat(isStored(RESULT)).isFalse();
  }

  private void assertResultsStartAt(KeyState state, int firstVersion) {
    for (int version = 1; version <= requests.size(); version++) {
      ByteString expected = version < firstVersion ? ByteString.EMPTY : RESULT;
      assertThat(fixture.findRequest(state, requests.get(version - 1)))
          .isEqualTo(new RequestLookup.Duplicate(version, expected, false));
    }
  }

  @Test
  void deletesTreeOfClearThatWasNotCheckpointedWithoutFurtherWrite() {
    Snapshot.Builder snapshot = createSnapshot();
    snapshot.getBufferBuilder().clearItems().setCleared(true);
    KeyState state = fixture.openCold(snapshot.build());

    completeErasure(state);

    assertThat(isStored(ENTRY)).isFalse();
    assertThat(state.getErasure().getVersion()).isZero();
  }
}
