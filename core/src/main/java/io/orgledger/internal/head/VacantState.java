package io.orgledger.internal.head;

import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A key is <em>vacant</em> while it has no entry, and each of its versions is known to be a saved
 * rejection. An import may replace it.
 */
public final class VacantState {
  private VacantState() {}

  /** May miss a page, but only of a head that does not record its vacant version. */
  public static boolean isVacant(KeyState state, PagePins pins) {
    return state.findVacantVersion() == state.getVersion() || findRejections(state, pins) != null;
  }

  /** Returns the saved rejections if {@code state} is vacant, or else null. May miss a page. */
  public static @Nullable List<StoredRequest> findRejections(KeyState state, PagePins pins) {
    if (!state.scan("", null, Direction.ASCENDING, 1, pins).isEmpty()) {
      return null;
    }
    List<StoredRequest> rejections = new ArrayList<>();
    for (OptionalLong cursor = OptionalLong.of(0); cursor.isPresent(); ) {
      RequestBatch batch = state.scanRequests(cursor.getAsLong(), pins);
      if (!batch.requests().stream().allMatch(StoredRequest::rejected)) {
        return null;
      }
      rejections.addAll(batch.requests());
      cursor = batch.nextCursor();
    }
    long vacantVersion = state.findVacantVersion();
    long laterCount =
        rejections.stream()
            .mapToLong(StoredRequest::version)
            .filter(version -> version > vacantVersion)
            .distinct()
            .count();
    return vacantVersion + laterCount == state.getVersion() ? rejections : null;
  }
}
