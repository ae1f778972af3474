package io.orgledger.internal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.StateFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogKeyEntryTest {
  @Test
  void runsCallbacksOfSavedVersionsInOrderWhileEarlierCallbackWaits() {
    var fixture = new StateFixture(1, StateSettings.TINY);
    var entry = new LogKeyEntry("key", 1, fixture.open(Snapshot.getDefaultInstance()));
    List<String> names = new ArrayList<>();
    entry.runAfterSave(3, () -> names.add("read"));
    entry.runAfterSave(2, () -> names.add("second write"));
    entry.runAfterSave(1, () -> names.add("first write"));
    entry.runAfterSave(2, () -> names.add("duplicate"));

    entry.markSaved(Listing.LISTING_ACQUIRED, 2);
    entry.runSavedCallbacks();

    assertThat(names).containsExactly("first write", "second write", "duplicate");
    assertThat(entry.getWaiterCount()).isEqualTo(1);
  }
}
