package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.store.CorruptObjectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries saved ids through random checkpoints, unloads, takeovers and steps of one clock. */
class IdWindowModelTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  private final List<SavedWrite> writes = new ArrayList<>();
  private StateFixture fixture;
  private SplittableRandom random;
  private KeyState state;
  private Snapshot head = Snapshot.getDefaultInstance();
  private long round = 1;
  private long trueMillis;

  private record SavedWrite(Request request, long version, long savedMillis) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void recognizesEveryIdWithinItsWindow(long seed) throws CorruptObjectException {
    fixture = new StateFixture(seed, StateSettings.TINY);
    random = new SplittableRandom(seed);
    state = fixture.open(head);
    trueMillis = fixture.wallMillis;

    for (int step = 0; step < 1500; step++) {
      long elapsedMillis = random.nextLong(random.nextInt(100) == 0 ? 9 * DAY_MILLIS : HOUR_MILLIS);
      fixture.advanceClocks(Duration.ofMillis(elapsedMillis));
      trueMillis += elapsedMillis;

      writeId();
      switch (random.nextInt(12)) {
        case 0, 1 -> head = fixture.saveCheckpoint(state, round);
        case 2 -> reloadState();
        case 3 -> takeOverKey();
        case 4 -> stepOneClock();
        default -> writeId();
      }
      checkRetry(writes.get(random.nextInt(writes.size())));
      checkRetry(writes.get(random.nextInt(Math.max(0, writes.size() - 100), writes.size())));
    }
    assertThat(state.getRequestFloorMillis()).as("some ids have expired").isPositive();
  }

  private void writeId() {
    Request.Builder request = fixture.createRequest();
    if (!writes.isEmpty() && random.nextInt(4) > 0) {
      long maxAgeMillis = random.nextBoolean() ? HOUR_MILLIS : 35 * DAY_MILLIS;
      request.setIdTimestampMillis(trueMillis - random.nextLong(-HOUR_MILLIS, maxAgeMillis));
    }
    RequestLookup lookup = fixture.findRequest(state, request.build());
    if (lookup instanceof RequestLookup.New) {
      fixture.write(state, request.build());
      writes.add(new SavedWrite(request.build(), state.getVersion(), trueMillis));
    } else {
      assertThat(fixture.wallMillis).as("a new id got %s", lookup).isNotEqualTo(trueMillis);
    }
  }

  private void reloadState() throws CorruptObjectException {
    Delta loggedWrites = state.encodeDelta(head.getBuffer().getLastVersion());
    state.discard();
    state = fixture.open(head);
    if (loggedWrites.getLastVersion() > state.getVersion()) {
      state.applyDelta(loggedWrites);
    }
  }

  private void takeOverKey() {
    head = state.encodeSnapshot();
    round++;
    state.discard();
    state = fixture.openCold(head);
  }

  private void stepOneClock() {
    long errorMillis = random.nextLong(-50 * DAY_MILLIS, 50 * DAY_MILLIS);
    int clockIndex = random.nextInt(6);
    fixture.wallMillis = trueMillis + (clockIndex == 0 ? errorMillis : 0);
    fixture.storeMillis = trueMillis + (clockIndex == 1 ? errorMillis : 0);
  }

  private void checkRetry(SavedWrite write) {
    Request request = write.request();
    RequestLookup lookup = fixture.findRequest(state, request);
    boolean isInWindow =
        request.hasIdTimestampMillis()
            ? fixture.wallMillis == trueMillis
                && trueMillis - request.getIdTimestampMillis() <= 35 * DAY_MILLIS
            : trueMillis - write.savedMillis() <= DAY_MILLIS;

    if (isInWindow) {
      assertThat(lookup)
          .isEqualTo(new RequestLookup.Duplicate(write.version(), ByteString.EMPTY, false));
    } else if (request.hasIdTimestampMillis()) {
      assertThat(lookup).isNotInstanceOf(RequestLookup.New.class);
    }
  }
}
