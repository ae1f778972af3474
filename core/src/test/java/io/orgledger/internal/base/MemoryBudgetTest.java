package io.orgledger.internal.base;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget.Account;
import io.orgledger.internal.base.MemoryBudget.Priority;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryBudgetTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(320 * MEGABYTE);
  private final Account requests = budget.getAccount("requests", Priority.REQUEST);
  private final Account jobs = budget.getAccount("jobs", Priority.BACKGROUND);
  private final Account checkpoints = budget.getAccount("checkpoints", Priority.RECLAIM);

  @Test
  void grantsOversizedHistoryReadWhileWaitingReadsHoldTheLimit() {
    var smallBudget = new MemoryBudget(8 << 20);
    long byteCount = 2 * smallBudget.getWorkLimitBytes();
    smallBudget
        .getAccount("results", MemoryBudget.Priority.HISTORY_READ)
        .createReservation()
        .resize(byteCount);
    MemoryBudget.Account records =
        smallBudget.getAccount("records", MemoryBudget.Priority.HISTORY_READ);

    records.reserveAsync(byteCount, Runnable::run, reservation -> {});
    records.reserveAsync(byteCount, Runnable::run, reservation -> {});

    assertThat(records.getHeldBytes()).isEqualTo(byteCount);
  }

  @Test
  void grantsSmallReservationsAfterLargeOnesAreRefused() {
    fillAccount(requests, MEGABYTE);

    assertThat(fillAccount(requests, 512)).hasSizeGreaterThan(1000);
    assertThat(jobs.tryReserve(512)).isNotNull();
    assertThat(budget.getReservedBytes()).isLessThanOrEqualTo(budget.getWorkLimitBytes());
  }

  @Test
  void backgroundWorkLeavesMostMemoryToRequests() {
    fillAccount(jobs, MEGABYTE);
    fillAccount(requests, MEGABYTE);

    assertThat(requests.getHeldBytes()).isGreaterThan(jobs.getHeldBytes() * 3 / 2);
  }

  @Test
  void grantsOversizedLoadWhoseOwnSmallItemsExceedTheLimit() {
    Account takeovers = budget.getAccount("takeovers", Priority.LOAD);
    Account largeTakeovers = takeovers.getLargeItemAccount();
    long oversizedBytes = budget.getWorkLimitBytes() + 1;
    takeovers.createReservation().resize(oversizedBytes);
    List<Reservation> grants = new ArrayList<>();

    largeTakeovers.reserveAsync(oversizedBytes, Runnable::run, grants::add);
    budget
        .getAccount("reads", Priority.LOAD)
        .getLargeItemAccount()
        .reserveAsync(oversizedBytes, Runnable::run, grants::add);

    assertThat(grants).hasSize(1);
  }

  @Test
  void grantsOneReclaimReservationWhenMemoryIsExhausted() {
    requests.createReservation().resize(budget.getLimitBytes());

    assertThat(fillAccount(checkpoints, 20 * MEGABYTE)).hasSize(1);
  }

  @Test
  void grantsOneWaitingLoadWhenMemoryIsExhausted() {
    requests.createReservation().resize(budget.getLimitBytes());
    Account loads = budget.getAccount("loads", Priority.LOAD);
    List<Reservation> grants = new ArrayList<>();
    loads.reserveAsync(MEGABYTE, Runnable::run, grants::add);
    loads.reserveAsync(MEGABYTE, Runnable::run, grants::add);
    assertThat(grants).hasSize(1);

    grants.get(0).release();

    assertThat(grants).hasSize(2);
  }

  @Test
  void grantsAWaiterForNoBytesOnce() {
    List<Reservation> grants = new ArrayList<>();
    checkpoints.reserveAsync(0, Runnable::run, grants::add);

    assertThat(grants).hasSize(1);
  }

  @Test
  void grantsOneItemAboveTheLimit() {
    assertThat(fillAccount(jobs, 1000 * MEGABYTE)).hasSize(1);
    assertThat(fillAccount(requests, 1024))
        .as("small requests beside it")
        .hasSizeBetween(4000, 5000);
  }

  @Test
  void keepsSizeWhenResizeIsRefused() {
    Reservation reservation = requireNonNull(requests.tryReserve(100));
    fillAccount(requests, MEGABYTE);
    long reservedBytes = budget.getReservedBytes();

    assertThat(reservation.tryResize(2 * MEGABYTE)).isFalse();
    reservation.release();
    reservation.release();

    assertThat(budget.getReservedBytes()).isEqualTo(reservedBytes - 100);
  }

  @Test
  void grantsWaitersByPriorityAndThenInOrder() {
    Reservation blocker = requests.createReservation();
    blocker.resize(budget.getLimitBytes());
    List<String> grants = new ArrayList<>();
    jobs.reserveAsync(MEGABYTE, Runnable::run, unused -> grants.add("large job"));
    jobs.reserveAsync(1, Runnable::run, unused -> grants.add("small job"));
    requests.reserveAsync(MEGABYTE, Runnable::run, unused -> grants.add("request"));
    assertThat(grants).isEmpty();

    blocker.release();

    assertThat(grants).containsExactly("request", "large job", "small job");
  }

  @Test
  void ignoresReservationsAfterTheirAccountIsReleased() {
    List<Reservation> reservations = fillAccount(jobs, MEGABYTE);
    jobs.reserveAsync(MEGABYTE, Runnable::run, reservations::add);

    jobs.releaseAll();
    reservations.get(0).release();

    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  @Timeout(30)
  void losesNoWaiterAndNoBytesUnderConcurrency() {
    IntStream.range(0, 20_000)
        .parallel()
        .forEach(
            index -> {
              CompletableFuture<Reservation> grant = new CompletableFuture<>();
              jobs.reserveAsync(60 * MEGABYTE, Runnable::run, grant::complete);
              grant.join().release();
            });

    assertThat(budget.getReservedBytes()).isZero();
  }

  private static List<Reservation> fillAccount(Account account, long itemBytes) {
    List<Reservation> reservations = new ArrayList<>();
    for (Reservation next; (next = account.tryReserve(itemBytes)) != null; ) {
      reservations.add(next);
    }
    return reservations;
  }
}
