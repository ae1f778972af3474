package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.head.VacantState;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Snapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import may replace a key only if each of its versions is known to be a rejection. */
class VacantVersionTest {
  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY);
  private KeyState state = fixture.open(Snapshot.getDefaultInstance());

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 3", "true, 0", "true, 3"})
  void protectsEmptiedKeyAfterItsIdsExpire(boolean erases, int laterRejectionCount) {
    saveRejections(2);
    fixture.write(state, fixture.createRequest().build(), new Mutation("a", ByteString.EMPTY));
    fixture.write(
        state, fixture.createRequest().build(), erases ? Mutation.CLEAR : new Mutation("a", null));
    expireIds();
    saveRejections(laterRejectionCount);

    assertThat(isReplaceable()).isFalse();
  }

  @Test
  void keepsKeyVacantAfterItsRejectionsExpire() {
    saveRejections(20);
    expireIds();
    saveRejections(2);

    assertThat(isReplaceable()).isTrue();
  }

  @Test
  void countsRejectionsIfHeadHasNoVacantVersion() {
    saveRejections(20);
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    state = fixture.openCold(snapshot.toBuilder().clearVacantVersion().build());
    assertThat(isReplaceable()).isTrue();

    expireIds();
    assertThat(isReplaceable()).isFalse();
  }

  private void saveRejections(int count) {
    for (int index = 0; index < count; index++) {
      StoredRequest rejection =
          StoredRequest.of(fixture.createRequest().build(), ByteString.EMPTY, /* rejected= */ true);
      state.applyWrite(List.of(), List.of(rejection), fixture.wallMillis, 0);
    }
  }

  private void expireIds() {
    for (int count = 0; count < 3; count++) {
      fixture.advanceClocks(Duration.ofDays(2));
      state = fixture.openCold(fixture.saveCheckpoint(state, 1));
    }
    assertThat(fixture.listRequests(state)).isEmpty();
  }

  private boolean isReplaceable() {
    return fixture.read(state, pins -> VacantState.findRejections(state, pins) != null);
  }
}
