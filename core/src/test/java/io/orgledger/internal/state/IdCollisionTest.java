package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.CollisionSearch.Collision;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdCollisionTest {
  private static final RequestLookup NEW = new RequestLookup.New();

  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private KeyState state = fixture.open(Snapshot.getDefaultInstance());

  private Request writeEvent() {
    Request request = fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
    fixture.write(state, request);
    return request;
  }

  private Request changeTimestamp(Request request) {
    return request.toBuilder()
        .setIdTimestampMillis(fixture.wallMillis)
        .setRequestHash(fixture.wallMillis)
        .build();
  }

  private void saveAndReopen() {
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    state.discard();
    fixture.runUntilIdle();
    state = fixture.openCold(snapshot);
  }

  private void flushAfter(Duration duration) {
    fixture.advanceClocks(duration);
    for (int count = 0; count < 10; count++) {
      writeEvent();
    }
    saveAndReopen();
  }

  private void assertDuplicate(Request request, long version) {
    assertThat(fixture.findRequest(state, request))
        .isEqualTo(new RequestLookup.Duplicate(version, ByteString.EMPTY, false));
  }

  @ParameterizedTest
  @CsvSource({"828, true", "839, true", "828, false", "240, false"})
  void listsReuseWithinFiveDays(int reuseHours, boolean hasLaterWrites) {
    Request original = writeEvent();
    for (int count = 0; count < 50; count++) {
      flushAfter(Duration.ZERO);
    }
    fixture.advanceClocks(Duration.ofHours(reuseHours));
    saveAndReopen();
    fixture.write(state, changeTimestamp(original));
    saveAndReopen();

    for (int step = 0; step < 20; step++) {
      fixture.advanceClocks(Duration.ofHours(6));
      if (hasLaterWrites) {
        writeEvent();
      }
      if (hasLaterWrites || state.findIdExpiryDelayMillis().orElseThrow() < 0) {
        saveAndReopen();
      }
    }

    assertThat(state.getCollisions().getCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1"})
  void countsReuseUnlessRestoreHasUndoneFirstWrite(long targetVersion, long expectedCount) {
    Request original = writeEvent();
    flushAfter(Duration.ZERO);
    var undone =
        new Mutation(
            UndoneRanges.ENTRY_NAME,
            UndoneRanges.appendRange(null, targetVersion, state.getVersion()));
    fixture.write(state, fixture.createRequest().build(), undone);
    // These move the ranges from the head to a page.
    for (int index = 0; index < 50; index++) {
      var entry = new Mutation("entry-" + index, ByteString.copyFrom(new byte[40]));
      fixture.write(state, fixture.createRequest().build(), entry);
    }
    flushAfter(Duration.ofHours(49));

    fixture.write(state, changeTimestamp(original));
    for (int day = 0; day < 7; day++) {
      flushAfter(Duration.ofDays(1));
    }

    assertThat(fixture.getCounter("id_collisions_total")).isEqualTo(expectedCount);
  }

  @Test
  void refusesIdWithAnyOtherTimestampFor24Hours() {
    Request original = writeEvent();
    for (int hour = 0; hour < 24; hour++) {
      flushAfter(Duration.ofHours(1));
      Request changed = changeTimestamp(original);
      long earlierMillis = fixture.wallMillis - Duration.ofDays(34).toMillis();
      for (Request request :
          List.of(
              changed,
              changed.toBuilder().setIdTimestampMillis(earlierMillis).build(),
              changed.toBuilder().clearIdTimestampMillis().build())) {
        assertThat(fixture.findRequest(state, request)).isEqualTo(new RequestLookup.Conflict(1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersOriginalAndCollisionAsDuplicatesOfTheirOwnWrites(boolean hasSameHash) {
    Request original = writeEvent();
    flushAfter(Duration.ZERO);
    flushAfter(Duration.ofHours(49));
    Request collision =
        hasSameHash
            ? original.toBuilder().setIdTimestampMillis(fixture.wallMillis).build()
            : changeTimestamp(original);
    assertThat(fixture.findRequest(state, collision)).isEqualTo(NEW);
    fixture.write(state, collision);
    long version = state.getVersion();

    for (int day = 0; day < 30; day++) {
      assertDuplicate(original, 1);
      assertDuplicate(collision, version);
      flushAfter(Duration.ofDays(1));
    }
    assertThat(state.getCollisions().getLatestList())
        .containsExactly(
            Collision.newBuilder()
                .setIdHigh(original.getIdHigh())
                .setIdLow(original.getIdLow())
                .setFirstVersion(1)
                .setFirstTimestampMillis(original.getIdTimestampMillis())
                .setVersion(version)
                .setTimestampMillis(collision.getIdTimestampMillis())
                .build());
    assertThat(fixture.getCounter("id_collisions_total")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void answersBothWritesOfImportedCollisionAsDuplicates(int otherIdCount) {
    Request original = writeEvent();
    fixture.advanceClocks(Duration.ofDays(3));
    Request collision = changeTimestamp(original);
    fixture.write(state, collision);
    fixture.writeIds(state, otherIdCount);
    List<StoredRequest> requests = fixture.listRequests(state);

    state =
        fixture.openCold(
            fixture.build(
                1,
                new StateImage(
                    state.getVersion(), 0, Collections.emptyIterator(), requests.iterator(), 0)));

    assertDuplicate(original, 1);
    assertDuplicate(collision, 2);
  }

  @Test
  void findsCollisionOfKeyThatWritesTooLittleToFillItsBuffer() {
    Request original = writeEvent();
    flushAfter(Duration.ZERO);
    flushAfter(Duration.ofHours(49));
    fixture.write(state, changeTimestamp(original));
    saveAndReopen();

    fixture.advanceClocks(Duration.ofHours(25));
    writeEvent();
    saveAndReopen();

    assertThat(state.getCollisions().getCount()).isEqualTo(1);
  }

  @Test
  void ignoresReuseOfIdWithoutTimestamp() {
    Request request = fixture.createRequest().build();
    fixture.write(state, request);
    flushAfter(Duration.ZERO);
    flushAfter(Duration.ofHours(49));
    assertThat(fixture.findRequest(state, request)).isEqualTo(NEW);
    fixture.write(state, request);
    flushAfter(Duration.ZERO);

    assertThat(state.getCollisions().getSearchedVersion()).isEqualTo(state.getVersion());
    assertThat(state.getCollisions().getCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void countsEachCollisionOnceThroughMergesAndTakeovers(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Request> originals = new ArrayList<>();
    List<Long> expectedVersions = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      fixture.advanceClocks(Duration.ofMinutes(random.nextInt(1, 200)));
      for (int count = random.nextInt(random.nextInt(20) == 0 ? 900 : 30); count > 0; count--) {
        originals.add(writeEvent());
      }
      for (int count = originals.isEmpty() ? 0 : random.nextInt(3); count > 0; count--) {
        Request collision = changeTimestamp(originals.get(random.nextInt(originals.size())));
        if (fixture.findRequest(state, collision).equals(NEW)) {
          fixture.write(state, collision);
          expectedVersions.add(state.getVersion());
        }
      }
      if (random.nextInt(5) == 0) {
        saveAndReopen();
      } else {
        fixture.saveCheckpoint(state, 1);
      }
    }
    for (int step = 0; step < 50; step++) {
      flushAfter(Duration.ofHours(1));
    }

    CollisionSearch search = state.getCollisions();
    assertThat(expectedVersions).hasSizeGreaterThan(100);
    assertThat(search.getCount()).isEqualTo(expectedVersions.size());
    assertThat(fixture.getCounter("id_collisions_total")).isEqualTo(expectedVersions.size());
    assertThat(search.getLatestList().stream().map(Collision::getVersion))
        .isEqualTo(
            expectedVersions.subList(expectedVersions.size() - 100, expectedVersions.size()));
  }
}
