package io.orgledger.internal.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.RequestLookup.Duplicate;
import io.orgledger.internal.requestid.RequestLookup.New;
import io.orgledger.internal.requestid.RequestLookup.OutsideWindow;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateFixture;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The windows of request ids while the clocks of the replica and the store step together. */
class ClusterClockTest {
  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private PagedStateStore replica = fixture.startReplica();
  private KeyState state = fixture.open(replica, Snapshot.getDefaultInstance());

  @ParameterizedTest
  @CsvSource({"40, 0", "400, 0", "400, 1380", "-400, 0", "-400, 1380"})
  void keepsBothWindowsAcrossStepAndRestart(int stepDays, int stepMinutes) {
    runUntilClockIsConfirmed();
    List<Request> requests = new ArrayList<>();
    for (int day = 0; day < 6; day++) {
      fixture.runReplicas(Duration.ofHours(25));
      requests.add(saveRequest(createEvent(Duration.ZERO)));
      requests.add(saveRequest(createEvent(Duration.ofDays(-7))));
    }
    requests.add(saveRequest(fixture.createRequest().build()));

    stepClocks(Duration.ofDays(stepDays));
    flushAndReopen();
    restartReplica();
    fixture.runReplicas(Duration.ofMinutes(stepMinutes));
    flushAndReopen();
    stepClocks(Duration.ofDays(-stepDays));
    flushAndReopen();

    requests.forEach(request -> assertLookup(request, Duplicate.class));
    assertLookup(createEvent(Duration.ZERO), New.class);
    assertLookup(createEvent(Duration.ofDays(-34)), New.class);
  }

  @Test
  void keepsIdIfClockObjectIsCreatedDuringStep() {
    Request request = saveRequest(fixture.createRequest().build());
    // An earlier release stores no such object.
    fixture.objects.remove(ObjectNames.CLOCK);

    stepClocks(Duration.ofDays(2));
    restartReplica();
    flushAndReopen();
    stepClocks(Duration.ofDays(-2));
    restartReplica();

    assertLookup(request, Duplicate.class);
  }

  @Test
  void keepsIdAfterStopOfUpgradedFleet() {
    Request request = saveRequestWithConfirmedRecentTime();

    stepClocks(Duration.ofDays(10));
    restartReplica();

    assertLookup(request, Duplicate.class);
  }

  @Test
  void startsAtWallTimeIfStoreIsAhead() {
    var other = new StateFixture(1, StateSettings.TINY);
    other.storeMillis += 600_000;

    long startMillis = other.wallMillis;
    ClusterClock clock = other.startReplica().getClock();
    other.wallMillis = other.storeMillis;

    assertThat(clock.getExpiryMillis()).isEqualTo(startMillis);
  }

  @Test
  void keepsEventThroughStepThatLastsForDays() {
    runUntilClockIsConfirmed();
    Request event = saveRequest(createEvent(Duration.ZERO));

    stepClocks(Duration.ofDays(400));
    fixture.runReplicas(Duration.ofDays(5));
    flushAndReopen();
    stepClocks(Duration.ofDays(-400));

    assertLookup(event, Duplicate.class);
  }

  @Test
  void keepsIdWhenMonotonicClockJumpsWithBothOthers() {
    runUntilClockIsConfirmed();
    Request request = saveRequest(fixture.createRequest().build());

    fixture.advanceClocks(Duration.ofDays(400));
    fixture.runReplicas(Duration.ofMinutes(5));
    flushAndReopen();

    assertLookup(request, Duplicate.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 25", "400, 50", "-400, 75"})
  void expiresIdAlthoughAllReplicasRestartHourly(int stepDays, int expiryHours) {
    stepClocks(Duration.ofDays(stepDays));
    Request request = saveRequest(fixture.createRequest().build());

    for (int hour = 0; hour < expiryHours; hour++) {
      if (hour <= 24) {
        assertLookup(request, Duplicate.class);
      }
      fixture.startReplica();
      fixture.runReplicas(Duration.ofHours(1));
      restartReplica();
    }

    assertLookup(request, New.class);
  }

  @Test
  void dropsEventAfter35Days() {
    runUntilClockIsConfirmed();
    Request event = saveRequest(createEvent(Duration.ZERO));

    fixture.runReplicas(Duration.ofDays(35).plusMinutes(1));
    flushAndReopen();

    assertThat(state.getRequestFloorMillis()).isEqualTo(event.getIdTimestampMillis() + 1);
  }

  @Test
  void expiresIdIfStoreHasNoClock() {
    fixture.storeHasClock = false;
    Request request = saveRequest(fixture.createRequest().build());

    fixture.runReplicas(Duration.ofHours(24));
    flushAndReopen();
    assertLookup(request, Duplicate.class);
    fixture.runReplicas(Duration.ofHours(1));
    flushAndReopen();
    assertLookup(request, New.class);
  }

  @Test
  void keepsIdsAndObjectWhileClockIsCorrupt() {
    runUntilClockIsConfirmed();
    Request request = saveRequest(fixture.createRequest().build());
    var corrupt = new Found(ByteString.copyFromUtf8("corrupt"), "corrupt");
    fixture.objects.put(ObjectNames.CLOCK, corrupt);

    fixture.runReplicas(Duration.ofHours(25));
    flushAndReopen();
    assertLookup(request, Duplicate.class);
    assertThat(fixture.objects.remove(ObjectNames.CLOCK)).isEqualTo(corrupt);

    fixture.runReplicas(Duration.ofMillis(RetentionPeriods.RECENT_PERIOD_MILLIS).plusMinutes(2));
    flushAndReopen();
    assertLookup(request, New.class);
  }

  @Test
  void scansIdsAsRecentDuringStep() {
    saveRequest(fixture.createRequest().build());
    stepClocks(Duration.ofDays(400));

    KeyState exported = fixture.openCold(state.encodeSnapshot());

    assertThat(fixture.read(exported, pins -> exported.scanRequests(0, pins)).old()).isFalse();
  }

  @Test
  void lowersFloorThatIsInTheFuture() {
    fixture.runReplicas(Duration.ofMinutes(5));
    Request dropped = createEvent(Duration.ofSeconds(-4));

    openWithFloorInFuture();
    fixture.runReplicas(Duration.ofMinutes(61));

    assertLookup(createEvent(Duration.ofSeconds(-1)), New.class);
    assertLookup(dropped, OutsideWindow.class);
  }

  @Test
  void refusesDroppedEventThatWasDatedAhead() {
    Request dropped = createEvent(Duration.ofMinutes(30));

    openWithFloorInFuture();

    assertLookup(dropped, OutsideWindow.class);
  }

  @Test
  void keepsValidFloorWhileClocksAreBehindIt() {
    runUntilClockIsConfirmed();
    Request event = saveRequest(createEvent(Duration.ofDays(-34)));
    fixture.runReplicas(Duration.ofDays(2));
    flushAndReopen();

    stepClocks(Duration.ofDays(-400));
    fixture.runReplicas(Duration.ofDays(3));
    flushAndReopen();

    assertThat(state.getRequestFloorMillis()).isEqualTo(event.getIdTimestampMillis() + 1);
  }

  private void runUntilClockIsConfirmed() {
    fixture.runReplicas(Duration.ofMillis(RetentionPeriods.RETENTION_PERIOD_MILLIS));
  }

  private Request saveRequestWithConfirmedRecentTime() {
    fixture.runReplicas(Duration.ofHours(25));
    return saveRequest(fixture.createRequest().build());
  }

  private void openWithFloorInFuture() {
    long floorMillis = fixture.wallMillis + Duration.ofDays(5).toMillis();
    state = fixture.open(replica, Snapshot.newBuilder().setIdFloorMillis(floorMillis).build());
  }

  private Request createEvent(Duration timestampOffset) {
    long timestampMillis = fixture.wallMillis + timestampOffset.toMillis();
    return fixture.createRequest().setIdTimestampMillis(timestampMillis).build();
  }

  private Request saveRequest(Request request) {
    fixture.write(state, request);
    flushAndReopen();
    return request;
  }

  private void flushAndReopen() {
    fixture.writeIds(state, 10);
    checkpointAndReopen();
  }

  /** The second checkpoint publishes the merges that the first one starts. */
  private void checkpointAndReopen() {
    fixture.saveCheckpoint(state, 1);
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    state.discard();
    fixture.runUntilIdle();
    state = fixture.open(replica, snapshot);
  }

  private void restartReplica() {
    fixture.stopReplicas();
    replica = fixture.startReplica();
    checkpointAndReopen();
  }

  private void stepClocks(Duration step) {
    fixture.wallMillis += step.toMillis();
    fixture.storeMillis += step.toMillis();
  }

  private void assertLookup(Request request, Class<? extends RequestLookup> expected) {
    assertThat(fixture.findRequest(state, request)).isInstanceOf(expected);
  }
}
