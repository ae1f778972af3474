package io.orgledger.internal.requestid;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the erasures of format 1 in one key. They have no mark, and kept the stored results. What
 * remains of each is its request id, which has its version and the hash of the erase command. Where
 * that id has been dropped, the earlier ids without a timestamp have expired, so the search also
 * finds the runs that keep the results of such ids. See
 * journal/bugs/fixed/operations/format1-erasure.md.
 */
public final class Format1ErasureSearch {
  /** The request hash of {@code org.erase} in format 1. That command has no input. */
  public static final long ERASE_REQUEST_HASH =
      Hashing.xxh3_64()
          .hashLongLongToLong(
              "org.erase".hashCode(), Hashing.xxh3_64().hashBytesToLong(new byte[0]));

  private final String key;
  private final PageStore pages;
  private final LongConsumer onErasure;
  private final Set<Long> searchedPageIds = new HashSet<>();
  private final Set<IdRun> runsWithUntimedResults = new HashSet<>();
  private @Nullable PageAddress missedPage;

  /** Creates a search that passes the version of each erase request to {@code onErasure}. */
  public Format1ErasureSearch(String key, PageStore pages, LongConsumer onErasure) {
    this.key = key;
    this.pages = pages;
    this.onErasure = onErasure;
  }

  /** Returns a version below which {@code runs} have no result, or {@link Long#MAX_VALUE}. */
  public static long findFirstResultVersion(List<IdRun> runs) {
    return runs.stream()
        .filter(run -> !run.hasFirstResultVersion() || run.getFirstResultVersion() > 0)
        .mapToLong(IdRun::getFirstResultVersion)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public void searchRecords(IdRecords records) {
    for (int index = records.getCount() - 1; index >= 0; index--) {
      if (records.getRequestHash(index) == ERASE_REQUEST_HASH && !records.isRejected(index)) {
        onErasure.accept(records.getVersion(index));
      }
    }
  }

  /**
   * Searches the runs that may have a version above {@code afterVersion}. A call after a page miss
   * continues at that page, so the search adds one page at a time to {@code pins}.
   */
  public void searchRuns(List<IdRun> runs, long afterVersion, PagePins pins) {
    for (IdRun run : runs) {
      if (run.getLastVersion() == 0 || run.getLastVersion() > afterVersion) {
        for (PageAddress filter : PageAddress.listFilters(key, run)) {
          searchPage(run, filter.toIdPage(), pins);
        }
      }
    }
  }

  /** Returns the searched runs that keep the result of an id that is expired at {@code seconds}. */
  public ExpiredResultRuns selectExpiredResultRuns(long seconds) {
    return new ExpiredResultRuns(
        runsWithUntimedResults.stream().filter(run -> !IdWindows.isRecent(run, seconds)).toList());
  }

  /** Returns whether an id without a timestamp has a result. */
  private static boolean hasUntimedResult(IdRecords records) {
    return IntStream.range(0, records.getCount())
        .anyMatch(
            index ->
                records.getTimestampMillis(index) == StoredRequest.NO_TIMESTAMP
                    && records.getSizeBytes(index) > IdRecords.RECORD_BYTES);
  }

  private void searchPage(IdRun run, PageAddress address, PagePins pins) {
    if (searchedPageIds.contains(address.pageId())) {
      return;
    }
    if (!(pages.find(address, pins, /* protect= */ false) instanceof IdRecords records)) {
      missedPage = address;
      throw new PageMissException();
    }
    searchRecords(records);
    if (hasUntimedResult(records)) {
      runsWithUntimedResults.add(run);
    }
    searchedPageIds.add(address.pageId());
    if (address.equals(missedPage)) {
      pins.unpin(address);
    }
  }
}
