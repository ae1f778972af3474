package io.orgledger.internal.page;

import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.time.TimeBounds;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the pages that a key's successor loads before a handoff. */
public final class WarmHints {
  private static final int MAX_WARM_PAGE_COUNT = 1024;

  private WarmHints() {}

  /** Lists {@code lastLeaf} if it is in frequent use, and the filters of the recent id runs. */
  public static WarmHint createHint(
      String key,
      List<IdRun> idRuns,
      TimeBounds now,
      @Nullable PageAddress lastLeaf,
      PageCache cache) {
    Stream<PageAddress> filters =
        idRuns.stream()
            .filter(run -> IdWindows.isRecent(run, now.getEarliestSeconds()))
            .flatMap(run -> PageAddress.listFilters(key, run).stream());
    Stream<PageAddress> hotLeaf =
        Stream.ofNullable(lastLeaf).filter(leaf -> cache.findProtected(leaf) != null);
    WarmHint.Builder hint = WarmHint.newBuilder();
    Stream.concat(hotLeaf, filters)
        .limit(MAX_WARM_PAGE_COUNT)
        .forEach(
            address ->
                hint.addPagesBuilder()
                    .setRound(address.round())
                    .setPageId(address.pageId())
                    .setFilterLength(address.length()));
    return hint.build();
  }
}
