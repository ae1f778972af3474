package io.orgledger.internal.page;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Account;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reserves memory for the pages that are pinned or loading, once for all who share a page. */
final class PageReservations {
  private final Scheduler scheduler;
  private final StateSettings settings;
  private final Map<PageAddress, SharedPage> pages = new HashMap<>();

  private static final class SharedPage {
    final Reservation reservation;
    int userCount;

    SharedPage(Reservation reservation) {
      this.reservation = reservation;
    }
  }

  PageReservations(Scheduler scheduler, StateSettings settings) {
    this.scheduler = scheduler;
    this.settings = settings;
  }

  /** Reserves all of {@code addresses}, or none. */
  boolean tryReservePages(Account account, List<PageAddress> addresses) {
    long addedBytes = 0;
    for (PageAddress address : addresses) {
      addedBytes += pages.containsKey(address) ? 0 : estimateBytes(address);
    }
    Reservation reservation = account.selectBySize(sumBytes(addresses)).tryReserve(addedBytes);
    if (reservation != null) {
      addUser(addresses, reservation);
    }
    return reservation != null;
  }

  /** Returns the action that cancels the wait, unless the memory has been granted. */
  Runnable reservePagesAsync(Account account, List<PageAddress> addresses, Runnable onReserved) {
    long totalBytes = sumBytes(addresses);
    return account
        .selectBySize(totalBytes)
        .reserveAsync(
            totalBytes,
            scheduler::execute,
            reservation -> {
              addUser(addresses, reservation);
              onReserved.run();
            });
  }

  void releasePages(List<PageAddress> addresses) {
    for (PageAddress address : addresses) {
      SharedPage page = requireNonNull(pages.get(address));
      if (--page.userCount == 0) {
        pages.remove(address);
        page.reservation.release();
      }
    }
  }

  private void addUser(List<PageAddress> addresses, Reservation source) {
    for (PageAddress address : addresses) {
      pages.computeIfAbsent(address, unused -> new SharedPage(source.split(estimateBytes(address))))
          .userCount++;
    }
    source.release();
  }

  private long sumBytes(List<PageAddress> addresses) {
    long totalBytes = 0;
    for (PageAddress address : addresses) {
      totalBytes += estimateBytes(address);
    }
    return totalBytes;
  }

  private long estimateBytes(PageAddress address) {
    return MemoryBudget.getArrayBytes(address.estimateBytes(settings.pageBytes()));
  }
}
