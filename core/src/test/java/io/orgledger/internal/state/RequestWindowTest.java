package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
  private static final RequestLookup NEW = new RequestLookup.New();
  private static final RequestLookup FIRST_WRITE =
      new RequestLookup.Duplicate(1, ByteString.EMPTY, false);

  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private KeyState state = fixture.open(Snapshot.getDefaultInstance());

  private Request createRequest(Duration timestampOffset) {
    return fixture
        .createRequest()
        .setIdTimestampMillis(fixture.wallMillis + timestampOffset.toMillis())
        .build();
  }

  /** Writes enough ids to flush the buffer, and reopens the state as a takeover does. */
  private Snapshot flushAndReopen() {
    fixture.writeIds(state, 10);
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    state.discard();
    fixture.runUntilIdle();
    state = fixture.openCold(snapshot);
    return snapshot;
  }

  private void runFor(Duration duration) {
    fixture.advanceClocks(duration);
    flushAndReopen();
  }

  private void assertOutsideWindow(Request request, String reason) {
    assertThat(fixture.findRequest(state, request))
        .isInstanceOfSatisfying(
            RequestLookup.OutsideWindow.class,
            lookup -> assertThat(lookup.reason()).contains(reason));
  }

  @Test
  void refusesTimestampsOutsideTheWindow() {
    assertThat(fixture.findRequest(state, createRequest(Duration.ofDays(-35)))).isEqualTo(NEW);
    assertThat(fixture.findRequest(state, createRequest(Duration.ofHours(1)))).isEqualTo(NEW);
    assertOutsideWindow(createRequest(Duration.ofDays(-35).minusMillis(1)), "35 days before");
    assertOutsideWindow(createRequest(Duration.ofHours(1).plusMillis(1)), "1 hour after");
    assertOutsideWindow(
        fixture.createRequest().setIdTimestampMillis(Long.MIN_VALUE).build(), "35 days before");
    assertOutsideWindow(
        fixture.createRequest().setIdTimestampMillis(Long.MAX_VALUE).build(), "1 hour after");
  }

  @Test
  void keepsIdWithoutTimestampFor24HoursAndThenDeletesItsPage() {
    Request request = fixture.createRequest().build();
    fixture.write(state, request);
    flushAndReopen();
    Set<String> firstPages = Set.copyOf(fixture.objects.keySet());

    runFor(Duration.ofHours(24));
    assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
    runFor(Duration.ofHours(1));

    assertThat(fixture.findRequest(state, request)).isEqualTo(NEW);
    assertThat(fixture.objects.keySet()).doesNotContainAnyElementsOf(firstPages);
    assertThat(state.getRequestFloorMillis()).isZero();
  }

  @Test
  void keepsIdWithTimestampFor35DaysAndRefusesItAfterwardsWhateverTheClockSays() {
    Request request = createRequest(Duration.ZERO);
    fixture.write(state, request);
    flushAndReopen();

    for (int day = 0; day < 35; day++) {
      runFor(Duration.ofDays(1));
      assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
    }
    runFor(Duration.ofMinutes(1));
    assertOutsideWindow(request, "35 days before");
    runFor(Duration.ofDays(1));
    fixture.wallMillis = request.getIdTimestampMillis();

    assertOutsideWindow(request, "precedes the retained ids");
    assertThat(state.getRequestFloorMillis()).isEqualTo(request.getIdTimestampMillis() + 1);
  }

  @Test
  @ExpectedFailure(message = "retry after 2 days")
  void recognizesIdWithoutTimestampAfterTwoDays() {
    Request request = fixture.createRequest().build();
    writeAndRunForTwoDays(request);

    assertThat(fixture.findRequest(state, request)).as("retry after 2 days").isEqualTo(FIRST_WRITE);
  }

  @Test
  @ExpectedFailure(message = "reuse after 2 days")
  void refusesIdWithAnotherTimestampAfterTwoDays() {
    Request request = createRequest(Duration.ZERO);
    writeAndRunForTwoDays(request);
    Request reuse = request.toBuilder().setIdTimestampMillis(fixture.wallMillis).build();

    assertThat(fixture.findRequest(state, reuse)).as("reuse after 2 days").isNotEqualTo(NEW);
  }

  private void writeAndRunForTwoDays(Request request) {
    fixture.write(state, request);
    flushAndReopen();
    runFor(Duration.ofDays(1));
    runFor(Duration.ofDays(1));
  }

  @Test
  void keepsBothWindowsWhenWallClockJumpsForward() {
    Request withTimestamp = createRequest(Duration.ZERO);
    fixture.write(state, withTimestamp);
    flushAndReopen();
    runFor(Duration.ofDays(2));
    Request withoutTimestamp = fixture.createRequest().build();
    fixture.write(state, withoutTimestamp);
    flushAndReopen();

    fixture.wallMillis += Duration.ofDays(400).toMillis();
    flushAndReopen();
    assertThat(fixture.findRequest(state, withoutTimestamp))
        .isInstanceOf(RequestLookup.Duplicate.class);
    fixture.wallMillis -= Duration.ofDays(400).toMillis();

    assertThat(fixture.findRequest(state, withTimestamp)).isEqualTo(FIRST_WRITE);
    assertThat(fixture.findRequest(state, createRequest(Duration.ofDays(-30)))).isEqualTo(NEW);
  }

  @ParameterizedTest
  @CsvSource({"400, 0", "-400, 0", "0, 400", "0, -400"})
  void keepsBothWindowsOfIdsThatAreFlushedWhileOneClockIsWrong(int wallDays, int storeDays) {
    Request withTimestamp = createRequest(Duration.ofDays(-30));
    Request withoutTimestamp = fixture.createRequest().build();
    fixture.write(state, withTimestamp);
    fixture.write(state, withoutTimestamp);

    for (int sign : new int[] {1, -1}) {
      fixture.wallMillis += sign * Duration.ofDays(wallDays).toMillis();
      fixture.storeMillis += sign * Duration.ofDays(storeDays).toMillis();
      flushAndReopen();
      flushAndReopen();
    }

    runFor(Duration.ofHours(24));
    assertThat(fixture.findRequest(state, withoutTimestamp))
        .isInstanceOf(RequestLookup.Duplicate.class);
    runFor(Duration.ofDays(4));
    assertThat(fixture.findRequest(state, withTimestamp)).isEqualTo(FIRST_WRITE);
  }

  @Test
  void keepsOnlyTheWindowOfKeyThatWritesOnceAfterEachDailyTakeover() {
    List<Request> requests = new ArrayList<>();
    for (int day = 0; day < 100; day++) {
      for (int count = 0; count < 10; count++) {
        requests.add(createRequest(Duration.ZERO));
        fixture.write(state, requests.get(requests.size() - 1));
      }
      Snapshot snapshot = fixture.saveCheckpoint(state, 1);
      fixture.advanceClocks(Duration.ofDays(1));
      state = fixture.openCold(snapshot);

      assertThat(fixture.findRequest(state, requests.get(10 * Math.max(0, day - 34))))
          .isInstanceOf(RequestLookup.Duplicate.class);
      assertThat(fixture.listRequests(state).size()).isLessThanOrEqualTo(10 * 37);
    }
  }

  @Test
  void dropsAllIdsOfIdleKeyAtTheCheckpointsThatItRequests() {
    Request request = createRequest(Duration.ZERO);
    fixture.write(state, request);
    for (int count = 0; state.findIdExpiryDelayMillis().isPresent(); count++) {
      assertThat(count).isLessThan(3);
      assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
      fixture.advanceClocks(Duration.ofMillis(state.findIdExpiryDelayMillis().getAsLong() + 1));
      fixture.saveCheckpoint(state, 1);
    }

    assertThat(fixture.wallMillis - request.getIdTimestampMillis())
        .isEqualTo(Duration.ofDays(35).toMillis() + 1);
    assertThat(fixture.listRequests(state)).isEmpty();
    assertThat(fixture.objects).isEmpty();
  }

  @Test
  void convertsAgesOfFormat1WithoutShorteningTheirWindow() {
    Request request = fixture.createRequest().build();
    fixture.write(state, request);
    Snapshot.Builder snapshot = flushAndReopen().toBuilder();
    snapshot.getBufferBuilder().setAgeSeconds(Duration.ofHours(110).toSeconds());
    for (IdRun.Builder run : snapshot.getIdRunsBuilderList()) {
      long ageSeconds = Duration.ofHours(100).toSeconds();
      run.clearFirstFlushSeconds().clearLastFlushSeconds();
      run.setFirstAgeSeconds(ageSeconds).setLastAgeSeconds(ageSeconds);
    }
    state = fixture.openCold(snapshot.build());

    runFor(Duration.ofHours(14));
    assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
    runFor(Duration.ofHours(1));
    assertThat(fixture.findRequest(state, request)).isEqualTo(NEW);
  }

  @Test
  void recognizesRetryWhenWallClockJumpsBackward() {
    Request request = createRequest(Duration.ZERO);
    fixture.write(state, request);
    fixture.wallMillis -= Duration.ofDays(3).toMillis();

    assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
  }

  @Test
  void recognizesRetryFor24HoursWhenTimestampLeavesTheWindow() {
    Request request = createRequest(Duration.ofDays(-35));
    fixture.write(state, request);

    runFor(Duration.ofHours(24));
    assertThat(fixture.findRequest(state, request)).isEqualTo(FIRST_WRITE);
    runFor(Duration.ofMinutes(1));
    assertOutsideWindow(request, "35 days before");
  }

  @Test
  void reportsConflictWhenRetryChangesItsTimestamp() {
    Request request = createRequest(Duration.ZERO);
    fixture.write(state, request);
    runFor(Duration.ofHours(1));

    Request changed =
        request.toBuilder().setIdTimestampMillis(fixture.wallMillis).setRequestHash(1).build();
    assertThat(fixture.findRequest(state, changed)).isEqualTo(new RequestLookup.Conflict(1));
  }

  @Test
  void replaysTheSameSnapshotWhateverTheClocksSay() throws Exception {
    fixture.advanceClocks(Duration.ofHours(5));
    fixture.write(state, createRequest(Duration.ofDays(-35)), new Mutation("a", ByteString.EMPTY));
    fixture.advanceClocks(Duration.ofDays(90));

    KeyState replayed = fixture.open(Snapshot.getDefaultInstance());
    replayed.applyDelta(state.encodeDelta(0));

    assertThat(replayed.encodeSnapshot()).isEqualTo(state.encodeSnapshot());
  }
}
