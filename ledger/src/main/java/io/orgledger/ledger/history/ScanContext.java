package io.orgledger.ledger.history;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.Erasure;
import io.orgledger.api.StateView;
import io.orgledger.api.UndoneVersions;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which changes of an organization count for one of its versions.
 *
 * @param erasedVersion that of the latest erasure, or 0
 */
record ScanContext(long version, long erasedVersion, UndoneVersions undone) {
  static ScanContext ofView(StateView view) {
    Erasure erasure = view.findErasure();
    return new ScanContext(
        view.getVersion(), erasure == null ? 0 : erasure.version(), view.getUndoneVersions());
  }

  /** Returns the events of {@code change} unless a restore has undone it. */
  List<RecordedEvent> listEvents(Change change) {
    return undone.containsVersion(change.getVersion())
        ? List.of()
        : RecordedEvents.listEvents(change);
  }

  /** Returns the changes that can have events from {@code from} on. */
  ChangeRange getRange(@Nullable Instant from) {
    return ChangeRange.ofVersionsAfter(Math.max(0, erasedVersion - 1))
        .withAfterTime(from == null ? null : from.minus(RecordedEvents.MAX_TIMESTAMP_LEAD))
        .withLastVersion(version);
  }
}
