package io.orgledger.internal.base;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one engine may use for everything that grows with input or state. Work in progress
 * reserves its bytes in an {@link Account} before it allocates them, and may use five eighths of
 * the budget, or what the {@link #setResidentBytes resident bytes} leave. Key states and cached
 * pages use the rest. Thread-safe, and deterministic on one thread.
 * journal/decisions/state/memory-budget.md has the alternatives.
 *
 * <p>A reservation is granted if it leaves enough free. It must leave more the larger it is, so
 * that large items cannot crowd out small ones, and the more its account already holds, so that no
 * account starves another.
 */
public final class MemoryBudget {
  /** A reservation must leave this multiple of its size free, up to 30% of the work limit. */
  private static final int HEADROOM_PER_BYTE = 256;

  /** The part of the budget that work may use however much is resident. */
  public static final double MIN_WORK_FRACTION = 0.25;

  /** The heap of a replica without keys or work, with the regions that G1 cannot fill. */
  private static final int FIXED_BYTES = 21 << 20;

  /** G1's region in heaps of up to 2 GB. */
  private static final int REGION_BYTES = 1 << 20;

  /** Orders the waiting accounts, and sets how much of the free memory an account may take. */
  public enum Priority {
    /** Work that frees memory, such as checkpoints. An empty account gets any reservation. */
    RECLAIM(1),
    /** Requests and their answers. One account can hold eight ninths of the work limit. */
    REQUEST(0.125),
    /**
     * Loads of pages and keys, and takeovers. One account can hold half. The waiter of an empty
     * account is granted beyond the limit, since the work that waits for it may hold all other
     * memory.
     */
    LOAD(1),
    /** Jobs, scans and prefetches. One account can hold a quarter. */
    BACKGROUND(3),
    /**
     * Reads of the history, whose callers wait. One account can hold a quarter. The waiter of an
     * empty account is granted like that of a load.
     */
    HISTORY_READ(3);

    private final double freeBytesPerHeldByte;

    Priority(double freeBytesPerHeldByte) {
      this.freeBytesPerHeldByte = freeBytesPerHeldByte;
    }
  }

  private record Waiter(long byteCount, Executor executor, Consumer<Reservation> callback) {}

  private volatile long limitBytes;
  private volatile long workLimitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  // Written under this object's lock.
  private volatile List<Account> accounts = List.of();
  private volatile boolean hasWaiters;

  // Written by the protocol thread.
  private volatile long residentBytes;
  private volatile long stateBytes;
  private volatile long cachedBytes;
  private volatile Runnable evictionTrigger = () -> {};

  public MemoryBudget(long limitBytes) {
    raiseLimit(limitBytes);
  }

  /** Raises the limit, before the start of the engine that derives its own limits from it. */
  public void raiseLimit(long newLimitBytes) {
    limitBytes = newLimitBytes;
    workLimitBytes = newLimitBytes / 8 * 5;
  }

  /** Returns the budget for a heap. With more live data, G1 cannot avoid full collections. */
  public static long getLimitForHeap(long heapBytes) {
    return heapBytes / 8 * 5;
  }

  /** Like {@link #getLimitForHeap}, but less below 128 MB, where a replica's fixed heap matters. */
  public static long getReplicaLimitForHeap(long heapBytes) {
    return Math.min(
        getLimitForHeap(heapBytes), Math.max(heapBytes / 4, (heapBytes - FIXED_BYTES) / 4 * 3));
  }

  /** Returns the heap that an array occupies, including the unusable rest of its G1 regions. */
  public static long getArrayBytes(long length) {
    if (length < REGION_BYTES / 8) {
      return length;
    }
    long sizeBytes = length + 16;
    return sizeBytes < REGION_BYTES / 2
        ? REGION_BYTES / (REGION_BYTES / sizeBytes)
        : (sizeBytes / REGION_BYTES + 1) * REGION_BYTES;
  }

  /** Returns how much of {@code limitBytes} an item must leave free for smaller ones. */
  public static long getHeadroomBytes(long itemBytes, long limitBytes) {
    return Math.min(itemBytes * HEADROOM_PER_BYTE, limitBytes / 10 * 3);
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

  /**
   * Returns the empty account {@code name}, for work whose callbacks end with {@code lifetime}. Its
   * close releases all reservations. Only one thread may use the account.
   */
  public Account getAccount(String name, Priority priority, Lifetime lifetime) {
    Account account = getAccount(name, priority);
    account.releaseAll();
    lifetime.runOnClose(account::releaseAll);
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

  /** Returns what the key states and the page cache may use together. */
  public long getUnreservedBytes() {
    return Math.max(0, limitBytes - residentBytes - reservedBytes.get());
  }

  /** Returns what the reservations and the key states leave for the page cache. */
  public long getCacheLimitBytes() {
    return Math.max(0, getUnreservedBytes() - stateBytes);
  }

  /** Sets the heap that no eviction or end of work frees: held keys, and those of sealed logs. */
  public void setResidentBytes(long byteCount) {
    boolean hasShrunk = byteCount < residentBytes;
    residentBytes = byteCount;
    if (hasShrunk && hasWaiters) {
      grantWaiters();
    }
  }

  private long getAvailableWorkBytes() {
    return Math.min(
        workLimitBytes,
        Math.max(limitBytes - residentBytes, (long) (limitBytes * MIN_WORK_FRACTION)));
  }

  public void setStateBytes(long byteCount) {
    stateBytes = byteCount;
    triggerEvictionIfFull();
  }

  public void setCachedBytes(long byteCount) {
    cachedBytes = byteCount;
  }

  /** Runs {@code evictor} on {@code executor} whenever the page cache exceeds its limit. */
  public void setCacheEvictor(Executor executor, Runnable evictor) {
    AtomicBoolean isScheduled = new AtomicBoolean();
    evictionTrigger =
        () -> {
          if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
            executor.execute(
                () -> {
                  isScheduled.set(false);
                  evictor.run();
                });
          }
        };
  }

  private void triggerEvictionIfFull() {
    if (cachedBytes > getCacheLimitBytes()) {
      evictionTrigger.run();
    }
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
    private volatile @Nullable Account largeItems;
    private volatile @Nullable Account smallItems;

    private Account(String name, Priority priority) {
      this.name = name;
      this.priority = priority;
    }

    public MemoryBudget getBudget() {
      return MemoryBudget.this;
    }

    /** Returns whether an item belongs in {@link #getLargeItemAccount}. */
    public boolean isLarge(long itemBytes) {
      return itemBytes > workLimitBytes / 512;
    }

    /**
     * Returns the account for this one's large items, so that small ones never wait behind them. It
     * can hold at most half of the work limit, which leaves room for the later stages of its items.
     */
    public Account getLargeItemAccount() {
      Account account = largeItems;
      if (account == null) {
        account =
            getAccount("large_" + name, priority == Priority.REQUEST ? Priority.LOAD : priority);
        account.smallItems = this;
        largeItems = account;
      }
      return account;
    }

    public Account selectBySize(long itemBytes) {
      return isLarge(itemBytes) ? getLargeItemAccount() : this;
    }

    long getWorkLimitBytes() {
      return workLimitBytes;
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
     *
     * @return the action that removes the waiter, unless it has been granted
     */
    public Runnable reserveAsync(
        long byteCount, Executor executor, Consumer<Reservation> callback) {
      var waiter = new Waiter(byteCount, executor, callback);
      synchronized (MemoryBudget.this) {
        waiters.add(waiter);
        hasWaiters = true;
      }
      MemoryBudget.this.grantWaiters();
      return () -> {
        synchronized (MemoryBudget.this) {
          waiters.remove(waiter);
        }
        MemoryBudget.this.grantWaiters();
      };
    }

    /**
     * Drops the waiters and releases all reservations, whose later use has no effect. It is for
     * work whose callbacks end with its log, and only if one thread uses this account.
     */
    void releaseAll() {
      synchronized (MemoryBudget.this) {
        waiters.clear();
        generation++;
      }
      addBytes(-heldBytes.get());
      Account large = largeItems;
      if (large != null) {
        large.releaseAll();
      }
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
        if (isFirstLoadGranted(waiter.byteCount())) {
          addBytes(waiter.byteCount());
        } else if (!tryAddBytes(waiter.byteCount(), waiter.byteCount())) {
          return;
        }
        waiters.remove();
        var reservation = new Reservation(this, waiter.byteCount());
        notifications.add(
            () -> waiter.executor().execute(() -> waiter.callback().accept(reservation)));
      }
    }

    /**
     * Two oversized loads, such as a takeover and a store read of one key, never run at once. The
     * small items of the same work do not count, since the waiter itself may hold them.
     */
    private boolean isFirstLoadGranted(long itemBytes) {

      return (priority == Priority.LOAD || priority == Priority.HISTORY_READ)
          && heldBytes.get() == 0
          && (itemBytes <= workLimitBytes || getOtherBytes() <= workLimitBytes);
    }

    /** Reads of the history may all wait for one account, with their results in another. */
    private long getOtherBytes() {
      long byteCount = reservedBytes.get();
      for (Account account : accounts) {
        if (account == smallItems
            || (priority == Priority.HISTORY_READ && account.priority == priority)) {
          byteCount -= account.getHeldBytes();
        }
      }
      return byteCount;
    }

    /** Adds {@code addedBytes} for an item whose whole size is {@code itemBytes}. */
    private boolean tryAddBytes(long addedBytes, long itemBytes) {
      long otherBytes = heldBytes.get() - Math.max(0, itemBytes - addedBytes);
      if ((priority == Priority.RECLAIM && otherBytes == 0)
          || isWithinGuarantee(addedBytes, itemBytes)) {
        addBytes(addedBytes);
        return true;
      }
      long availableBytes = getAvailableWorkBytes();
      long minFreeBytes =
          Math.max(
              getHeadroomBytes(itemBytes, availableBytes),
              (long) (otherBytes * priority.freeBytesPerHeldByte));
      // An item counts as at most half of the work limit, so that any item can run alone.
      long excessBytes = Math.max(0, itemBytes - availableBytes / 2);
      long maxReservedBytes = availableBytes + excessBytes - minFreeBytes - addedBytes;
      long current;
      do {
        current = reservedBytes.get();
        if (current > maxReservedBytes) {
          return false;
        }
      } while (!reservedBytes.compareAndSet(current, current + addedBytes));
      heldBytes.addAndGet(addedBytes);
      triggerEvictionIfFull();
      return true;
    }

    /** Small requests go on while an oversized or forced reservation exceeds the limit. */
    private boolean isWithinGuarantee(long addedBytes, long itemBytes) {
      return priority == Priority.REQUEST
          && !isLarge(itemBytes)
          && heldBytes.get() + addedBytes <= workLimitBytes / 48;
    }

    private void addBytes(long byteCount) {
      heldBytes.addAndGet(byteCount);
      reservedBytes.addAndGet(byteCount);
      if (byteCount > 0) {
        triggerEvictionIfFull();
      } else if (byteCount < 0 && hasWaiters) {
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

    public Account getAccount() {
      return account;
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

    /** Moves {@code movedBytes} of this reservation to a new one. */
    public Reservation split(long movedBytes) {
      byteCount -= movedBytes;
      return new Reservation(account, generation == account.generation ? movedBytes : 0);
    }

    /** Sets the size to zero. Idempotent. */
    public void release() {
      resize(0);
    }
  }
}
