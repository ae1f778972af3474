package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.TimestampPartitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LateEventTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int IDS_PER_HOUR = 12;
  private static final int IDS_PER_DAY = 24 * IDS_PER_HOUR;

  private final StateFixture fixture =
      new StateFixture(1, StateSettings.TINY.withCacheBytes(1 << 20));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Request> savedRequests = new ArrayList<>();
  private KeyState state = fixture.open(Snapshot.getDefaultInstance());

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.3, 1})
  void readsFewFiltersForLateEventAndKeepsEveryIdOfTheWindow(double lateFraction) {
    writeDays(60, lateFraction);

    assertThat(countMostOldFilterReads()).isBetween(1L, TimestampPartitions.MAX_OVERLAP_COUNT + 2L);
    assertWindowIsRecognized();
    assertThat(fixture.listRequests(state).size()).isLessThan(38 * IDS_PER_DAY);
    Snapshot snapshot = state.encodeSnapshot();
    state.discard();
    fixture.runUntilIdle();
    assertThat(fixture.audit(snapshot).reachableNames()).isEqualTo(fixture.objects.keySet());
  }

  @Test
  void findsCollisionsWithIdsOfPartitionedRuns() {
    writeDays(20, 0.3);
    int collisionCount = 0;
    for (int index = 0; index < 15 * IDS_PER_DAY; index += 100) {
      Request original = savedRequests.get(index);
      if (fixture.wallMillis - original.getIdTimestampMillis() < 30 * DAY_MILLIS) {
        fixture.write(state, original.toBuilder().setIdTimestampMillis(fixture.wallMillis).build());
        collisionCount++;
      }
    }

    writeDays(3, 0.3);

    assertThat(state.getCollisions().getCount()).isPositive().isEqualTo(collisionCount);
  }

  @Test
  void searchesAndExpiresRestoredIdsByTheirTimestamps() {
    writeDays(35, 0.02);
    fixture.advanceClocks(Duration.ofDays(2));
    restoreIdsAsOld();

    assertThat(countReads(state, createEvent(0))).isZero();
    assertThat(countMostOldFilterReads()).isEqualTo(1);
    fixture.advanceClocks(Duration.ofDays(18));
    fixture.saveCheckpoint(state, 2);
    assertWindowIsRecognized();
    assertThat(fixture.listRequests(state).size()).isLessThan(17 * IDS_PER_DAY);
  }

  @Test
  void restoresIdsOfOneTimestampIntoOneRun() {
    for (int day = 3; day < 9; day++) {
      for (int count = 0; count < 100; count++) {
        fixture.write(state, createEvent(day * DAY_MILLIS));
      }
    }

    restoreIdsAsOld();

    for (int day = 3; day < 9; day++) {
      long timestampMillis = fixture.wallMillis - day * DAY_MILLIS;
      assertThat(state.encodeSnapshot().getIdRunsList())
          .filteredOn(run -> IdWindows.coversTimestamp(run, timestampMillis))
          .hasSize(1);
    }
  }

  private void restoreIdsAsOld() {
    List<StoredRequest> requests = fixture.listRequests(state);
    requests.sort(Comparator.comparingLong(StoredRequest::timestampMillis));
    var image =
        new StateImage(
            state.getVersion(),
            0,
            Collections.emptyIterator(),
            Collections.emptyIterator(),
            requests.iterator(),
            0,
            ErasureMark.getDefaultInstance(),
            ErasureMark.getDefaultInstance());
    state = fixture.openCold(fixture.build(2, image));
  }

  private void writeDays(int dayCount, double lateFraction) {
    for (int hour = 0; hour < 24 * dayCount; hour++) {
      fixture.advanceClocks(Duration.ofHours(1));
      for (int count = 0; count < IDS_PER_HOUR; count++) {
        Request request =
            createEvent(
                random.nextDouble() < lateFraction
                    ? random.nextLong(DAY_MILLIS, 30 * DAY_MILLIS)
                    : 0);
        savedRequests.add(request);
        fixture.write(state, request);
      }
      fixture.saveCheckpoint(state, 1);
    }
  }

  private Request createEvent(long latenessMillis) {
    return fixture
        .createRequest()
        .setIdTimestampMillis(fixture.wallMillis - latenessMillis)
        .build();
  }

  /** Uses an empty cache for each event, and first loads the recent filters that its id needs. */
  private long countMostOldFilterReads() {
    long mostReadCount = 0;
    for (int day = 1; day <= 30; day++) {
      KeyState cold = fixture.openCold(state.encodeSnapshot());
      Request request = createEvent(day * DAY_MILLIS);
      countReads(cold, request.toBuilder().clearIdTimestampMillis().build());
      mostReadCount = Math.max(mostReadCount, countReads(cold, request));
    }
    return mostReadCount;
  }

  private long countReads(KeyState searched, Request request) {
    long startCount = fixture.getCounter("page_reads_total");
    assertThat(fixture.findRequest(searched, request)).isEqualTo(new RequestLookup.New());
    return fixture.getCounter("page_reads_total") - startCount;
  }

  private void assertWindowIsRecognized() {
    for (int index = 0; index < savedRequests.size(); index++) {
      Request request = savedRequests.get(index);
      if (fixture.wallMillis - request.getIdTimestampMillis() <= 35 * DAY_MILLIS) {
        assertThat(fixture.findRequest(state, request))
            .isEqualTo(new RequestLookup.Duplicate(index + 1L, ByteString.EMPTY, false));
      }
    }
  }
}
