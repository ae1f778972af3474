package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.RequestLookup.Duplicate;
import io.orgledger.internal.requestid.RequestLookup.New;
import io.orgledger.internal.requestid.RequestLookup.Undecided;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The request ids of an earlier release, after the first upgraded replica creates the clock. */
class ProvisionalClockTest {
  private static final ByteString RESULT = ByteString.copyFromUtf8("result");

  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private PagedStateStore replica = fixture.createStore();
  private KeyState state = fixture.open(replica, Snapshot.getDefaultInstance());

  /** Two ids that share a run. */
  private record SavedIds(Request transaction, Request event) {}

  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "400, true", "-400, true"})
  void keepsIdsDuringAndAfterStep(int stepDays, boolean storeHasClock) {
    SavedIds saved = saveRun();
    fixture.storeHasClock = storeHasClock;

    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(stepDays));
    // The client's clock has stepped too.
    saveRun();
    runReplica(Duration.ofHours(23));
    assertThat(fixture.findRequest(state, saved.transaction())).isNotInstanceOf(New.class);
    stepClocks(Duration.ofDays(-stepDays));
    runReplica(Duration.ofMinutes(1));

    assertLookup(saved.transaction(), Duplicate.class);
    assertLookup(saved.event(), Duplicate.class);
  }

  @Test
  void keepsIdIfEarlierReleaseFlushedWhileStoreWasAhead() {
    SavedIds saved = saveRun();
    fixture.storeMillis += Duration.ofDays(2).toMillis();
    saveRun();
    Snapshot.Builder snapshot = createEarlierSnapshot();
    fixture.wallMillis = fixture.storeMillis;

    upgradeReplica(snapshot, Duration.ZERO);
    stepClocks(Duration.ofDays(-2));

    assertLookup(saved.transaction(), Duplicate.class);
  }

  @Test
  void keepsEventThroughStepThatLastsForDays() {
    SavedIds saved = saveRun();

    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(400));
    runReplica(Duration.ofDays(5));
    stepClocks(Duration.ofDays(-400));

    assertLookup(saved.event(), Duplicate.class);
  }

  @Test
  void confirmsNoInitialTimeThatWasCorrected() {
    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(400));
    stepClocks(Duration.ofDays(-400));
    runReplica(Duration.ofDays(36));
    SavedIds saved = saveRun();
    runReplica(Duration.ofDays(2));

    stepClocks(Duration.ofDays(400));
    runReplica(Duration.ofMinutes(1));
    stepClocks(Duration.ofDays(-400));

    assertLookup(saved.event(), Duplicate.class);
  }

  @Test
  void keepsValidFloorAtTakeoverDuringBackwardStep() {
    long floorMillis = fixture.wallMillis - Duration.ofDays(35).toMillis();
    Snapshot.Builder snapshot = createEarlierSnapshot().setIdFloorMillis(floorMillis);
    upgradeReplica(snapshot, Duration.ZERO);

    stepClocks(Duration.ofDays(-40));
    state = fixture.open(replica, snapshot.build());

    Request dropped = fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
    assertLookup(dropped, RequestLookup.OutsideWindow.class);
  }

  @Test
  void keepsIdIfEarlierReleaseAcceptedEventDatedInTheStep() {
    SavedIds saved = saveRun();
    fixture.wallMillis += Duration.ofDays(2).toMillis();
    saveRun();
    Snapshot.Builder snapshot = createEarlierSnapshot();
    assertThat(fixture.listRequests(state)).hasSize(4);
    fixture.storeMillis = fixture.wallMillis;

    upgradeReplica(snapshot, Duration.ZERO);
    stepClocks(Duration.ofDays(-2));

    assertLookup(saved.transaction(), Duplicate.class);
  }

  /** Until the correction has lasted for a period, it equals a backward step at a valid floor. */
  @Test
  void lowersFloorThatEarlierReleaseSetInTheSameStep() {
    long floorMillis = fixture.wallMillis + Duration.ofDays(5).toMillis();
    Request dropped = fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
    upgradeReplica(createEarlierSnapshot().setIdFloorMillis(floorMillis), Duration.ofDays(40));

    stepClocks(Duration.ofDays(-40));
    runReplica(Duration.ofHours(25));
    runReplica(Duration.ofMinutes(61));

    assertLookup(
        fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build(), New.class);
    assertLookup(dropped, RequestLookup.OutsideWindow.class);
  }

  @Test
  void keepsLoweredFloorDuringBackwardStep() {
    long floorMillis = fixture.wallMillis + Duration.ofDays(5).toMillis();
    upgradeReplica(createEarlierSnapshot().setIdFloorMillis(floorMillis), Duration.ZERO);
    long loweredMillis = state.getRequestFloorMillis();

    stepClocks(Duration.ofDays(-2));
    runReplica(Duration.ofMinutes(1));

    assertThat(state.getRequestFloorMillis()).isEqualTo(loweredMillis).isLessThan(floorMillis);
  }

  @Test
  void takesNoEventTimestampAsProofOfExpiry() {
    List<SavedIds> days = new ArrayList<>();
    for (int day = 0; day < 3; day++) {
      fixture.advanceClocks(Duration.ofHours(26));
      days.add(saveRun());
    }

    upgradeReplica(createEarlierSnapshot(), Duration.ZERO);

    assertLookup(days.get(0).transaction(), Undecided.class);
    assertLookup(days.get(1).transaction(), Undecided.class);
    assertLookup(days.get(2).transaction(), Duplicate.class);
  }

  @Test
  void expiresIdByItsAgeOfFormat1() {
    SavedIds saved = saveRun();
    Snapshot.Builder snapshot = createEarlierSnapshot();
    snapshot.getBufferBuilder().setAgeSeconds(Duration.ofHours(25).toSeconds());
    for (IdRun.Builder run : snapshot.getIdRunsBuilderList()) {
      run.clearFirstFlushSeconds().clearLastFlushSeconds();
    }

    upgradeReplica(snapshot, Duration.ofDays(400));
    assertLookup(saved.transaction(), New.class);
    stepClocks(Duration.ofDays(-400));
    assertLookup(saved.event(), Duplicate.class);
  }

  @Test
  void withholdsExpiredResultUntilTheTimeIsConfirmed() {
    SavedIds saved = saveRun();

    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(10));
    assertLookup(saved.transaction(), Undecided.class);
    assertLookup(saved.event(), Duplicate.class);

    runReplica(Duration.ofHours(25));
    assertLookup(saved.transaction(), New.class);
    assertThat(fixture.listRequests(state)).hasSize(1);
  }

  @Test
  void defersReuseOfExpiredIdUntilTheTimeIsConfirmed() {
    Request withoutResult = fixture.createRequest().build();
    fixture.write(state, withoutResult);
    Request withResult = saveRun().transaction();
    List<Request> requests =
        List.of(withoutResult, withResult, withResult.toBuilder().setRequestHash(7).build());

    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(10));
    requests.forEach(request -> assertLookup(request, Undecided.class));

    runReplica(Duration.ofHours(25));
    requests.forEach(request -> assertLookup(request, New.class));
  }

  @Test
  void returnsNoExpiredResultBetweenConfirmationAndCheckpoint() {
    SavedIds saved = saveRun();
    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(10));

    fixture.runReplicas(Duration.ofHours(25));

    assertLookup(saved.transaction(), New.class);
    assertLookup(saved.event(), Duplicate.class);
  }

  @Test
  void schedulesCheckpointsOfIdleKeyAtTheConfirmations() {
    saveRun();
    upgradeReplica(createEarlierSnapshot(), Duration.ofDays(400));

    for (int expectedDays : new int[] {1, 34}) {
      Duration delay = Duration.ofMillis(state.findIdExpiryDelayMillis().orElseThrow());
      assertThat(delay.toDays()).isEqualTo(expectedDays);
      runReplica(delay);
    }

    assertThat(fixture.listRequests(state)).isEmpty();
  }

  private SavedIds saveRun() {
    var saved =
        new SavedIds(
            fixture.createRequest().build(),
            fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build());
    for (Request request : List.of(saved.transaction(), saved.event())) {
      state.applyWrite(
          List.of(), List.of(StoredRequest.of(request, RESULT)), fixture.wallMillis, 0);
    }
    state.requestIdFlush();
    fixture.saveCheckpoint(state, 1);
    return saved;
  }

  private Snapshot.Builder createEarlierSnapshot() {
    Snapshot.Builder snapshot = state.encodeSnapshot().toBuilder().clearConfirmedSeconds();
    snapshot.getBufferBuilder().clearFormat1ErasureSearched();
    return snapshot;
  }

  private void upgradeReplica(Snapshot.Builder snapshot, Duration step) {
    state.discard();
    stepClocks(step);
    replica = fixture.startReplica();
    state = fixture.open(replica, snapshot.build());
    runReplica(Duration.ZERO);
  }

  /** After {@code duration}, runs each kind of work that drops ids. */
  private void runReplica(Duration duration) {
    fixture.runReplicas(duration);
    fixture.listRequests(state);
    for (int count = 0; count < 3; count++) {
      state.removeExpiredResults(1);
      fixture.runUntilIdle();
      fixture.saveCheckpoint(state, 1);
    }
  }

  private void stepClocks(Duration step) {
    fixture.wallMillis += step.toMillis();
    fixture.storeMillis += step.toMillis();
  }

  private void assertLookup(Request request, Class<? extends RequestLookup> expected) {
    assertThat(fixture.findRequest(state, request)).isInstanceOf(expected);
  }
}
