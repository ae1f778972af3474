package io.orgledger.internal.base;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one replica may use for everything that grows with input or state. Work in progress
 * reserves its bytes in an {@link Account} before it allocates them, and may use half of the
 * budget. Key states and cached pages use whatever is not reserved. Thread-safe, and deterministic
 * on one thread. journal/memory-budget.md has the alternatives.
 *
 * <p>A reservation is granted if it leaves enough free. It must leave more the larger it is, so
 * that large items cannot crowd out small ones, and the more its account already holds, so that no
 * account starves another.
 */
public final class MemoryBudget {
  /** A reservation must leave this multiple of its size free, up to an eighth of the work limit. */
  private static final int HEADROOM_PER_BYTE = 256;

  /** Orders the waiting accounts, and sets how much of the free memory an account may take. */
  public enum Priority {
    /** Work that frees memory, such as checkpoints. An empty account gets any reservation. */
    RECLAIM(1),
    /** Requests and their answers. One account can hold eight ninths of the work limit. */
    REQUEST(0.125),
    /** Loads of pages and keys, and takeovers. One account can hold half. */
    LOAD(1),
    /** Jobs, scans and prefetches. One account can hold a third. */
    BACKGROUND(2);

    private final double freeBytesPerHeldByte;

    Priority(double freeBytesPerHeldByte) {
      this.freeBytesPerHeldByte = freeBytesPerHeldByte;
    }
  }

  private record Waiter(long byteCount, Executor executor, Consumer<Reservation> callback) {}

  private final long limitBytes;
  private final long workLimitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  // Written under this object's lock.
  private volatile List<Account> accounts = List.of();
  private volatile boolean hasWaiters;

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    workLimitBytes = limitBytes / 2;
  }

  /** Returns the budget for a heap. With more live data, G1 cannot avoid full collections. */
  public static long getLimitForHeap(long heapBytes) {
    return heapBytes / 8 * 5;
  }

  /** Returns the account {@code name}, which is created on first use and labels its metrics. */
  public synchronized Account getAccount(String name, Priority priority) {
    for (Account account : accounts) {
      if (account.name.equals(name)) {
        return account;
      }
    }
    Account account = new Account(name, priority);
    List<Account> extended = new ArrayList<>(accounts);
    extended.add(account);
    extended.sort(Comparator.comparing(element -> element.priority));
    accounts = List.copyOf(extended);
    return account;
  }

  public List<Account> getAccounts() {
    return accounts;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the limit of the sum of all reservations. */
  public long getWorkLimitBytes() {
    return workLimitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  private void grantWaiters() {
    List<Runnable> notifications = new ArrayList<>();
    synchronized (this) {
      boolean hasRemainingWaiters = false;
      for (Account account : accounts) {
        account.grantWaiters(notifications);
        hasRemainingWaiters |= !account.waiters.isEmpty();
      }
      hasWaiters = hasRemainingWaiters;
    }
    notifications.forEach(Runnable::run);
  }

  /**
   * The reservations of one kind of work. Work that holds a reservation must not wait for another
   * in the same account, or in one that it passed earlier: it tries, and gives up if that fails.
   */
  public final class Account {
    private final String name;
    private final Priority priority;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();

    /** Guarded by the budget's lock. */
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private volatile int generation;

    private Account(String name, Priority priority) {
      this.name = name;
      this.priority = priority;
    }

    /** Returns a reservation of no bytes, for its holder to resize. */
    public Reservation createReservation() {
      return new Reservation(this, 0);
    }

    /** Returns a reservation of {@code byteCount}, or null if that much is not available. */
    public @Nullable Reservation tryReserve(long byteCount) {
      Reservation reservation = createReservation();
      return reservation.tryResize(byteCount) ? reservation : null;
    }

    /**
     * Passes a reservation of {@code byteCount} to {@code callback} on {@code executor} once it is
     * available, after this account's earlier waiters. The callback must release it, also if its
     * work has been cancelled meanwhile. {@code executor} is called from any thread.
     */
    public void reserveAsync(long byteCount, Executor executor, Consumer<Reservation> callback) {
      synchronized (MemoryBudget.this) {
        waiters.add(new Waiter(byteCount, executor, callback));
        hasWaiters = true;
      }
      MemoryBudget.this.grantWaiters();
    }

    /**
     * Drops the waiters and releases all reservations, whose later use has no effect. It is for
     * work whose callbacks end with its log, and only if one thread uses this account.
     */
    public void releaseAll() {
      synchronized (MemoryBudget.this) {
        waiters.clear();
        generation++;
      }
      addBytes(-heldBytes.get());
    }

    public String getName() {
      return name;
    }

    public long getHeldBytes() {
      return heldBytes.get();
    }

    public long getRefusalCount() {
      return refusalCount.get();
    }

    private void grantWaiters(List<Runnable> notifications) {
      while (!waiters.isEmpty()) {
        Waiter waiter = waiters.element();
        if (!tryAddBytes(waiter.byteCount(), waiter.byteCount())) {
          return;
        }
        waiters.remove();
        var reservation = new Reservation(this, waiter.byteCount());
        notifications.add(
            () -> waiter.executor().execute(() -> waiter.callback().accept(reservation)));
      }
    }

    /** Adds {@code addedBytes} for an item whose whole size is {@code itemBytes}. */
    private boolean tryAddBytes(long addedBytes, long itemBytes) {
      long otherBytes = heldBytes.get() - Math.max(0, itemBytes - addedBytes);
      if (priority == Priority.RECLAIM && otherBytes == 0) {
        addBytes(addedBytes);
        return true;
      }
      long minFreeBytes =
          Math.max(
              Math.min(itemBytes * HEADROOM_PER_BYTE, workLimitBytes / 8),
              (long) (otherBytes * priority.freeBytesPerHeldByte));
      // An item counts as at most half of the work limit, so that any item can run alone.
      long excessBytes = Math.max(0, itemBytes - workLimitBytes / 2);
      long maxReservedBytes = workLimitBytes + excessBytes - minFreeBytes - addedBytes;
      long current;
      do {
        current = reservedBytes.get();
        if (current > maxReservedBytes) {
          return false;
        }
      } while (!reservedBytes.compareAndSet(current, current + addedBytes));
      heldBytes.addAndGet(addedBytes);
      return true;
    }

    private void addBytes(long byteCount) {
      heldBytes.addAndGet(byteCount);
      reservedBytes.addAndGet(byteCount);
      if (byteCount < 0 && hasWaiters) {
        MemoryBudget.this.grantWaiters();
      }
    }
  }

  /** Bytes held in an account. One thread uses it at a time. */
  public static final class Reservation {
    private final Account account;
    private final int generation;
    private long byteCount;

    private Reservation(Account account, long byteCount) {
      this.account = account;
      this.byteCount = byteCount;
      generation = account.generation;
    }

    public long getByteCount() {
      return byteCount;
    }

    /** Changes the size, unless it grows by more than is available. */
    public boolean tryResize(long newByteCount) {
      return tryResize(newByteCount, newByteCount);
    }

    /** Resizes a reservation of several items, to make room for one of {@code itemBytes}. */
    boolean tryResize(long newByteCount, long itemBytes) {
      if (newByteCount <= byteCount || generation != account.generation) {
        resize(newByteCount);
      } else if (account.tryAddBytes(newByteCount - byteCount, itemBytes)) {
        byteCount = newByteCount;
      } else {
        account.refusalCount.incrementAndGet();
      }
      return byteCount == newByteCount;
    }

    /** Changes the size even beyond the limit: to shrink, or to count memory that exists. */
    public void resize(long newByteCount) {
      long addedBytes = newByteCount - byteCount;
      byteCount = newByteCount;
      if (addedBytes != 0 && generation == account.generation) {
        account.addBytes(addedBytes);
      }
    }

    /** Sets the size to zero. Idempotent. */
    public void release() {
      resize(0);
    }
  }
}
