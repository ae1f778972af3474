package io.orgledger.internal.page;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.time.ClusterClock;
import io.orgledger.internal.time.TimeBounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's page I/O and cache. */
public final class PageStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageStore.class);

  /** Follows {@code accountName} in the name of the account for the loads of failing keys. */
  public static final String RETRY_ACCOUNT_SUFFIX = "_retries";

  /** How often a load that waits for memory checks that it still needs that memory. */
  private static final long WAIT_CHECK_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final ClusterClock clock;
  private final PageCache cache;
  private final PageReservations reservations;
  private final PageReservations retryReservations;
  private final MemoryBudget.Account retryAccount;
  private final MemoryBudget.Account writeAccount;
  private final Loader foreground;
  private final Loader background;
  private final Metrics.Counter readCount;
  private final Metrics.Counter writeCount;
  private final Metrics.Counter writtenBytes;
  private final Metrics.Counter deleteCount;
  private final List<Consumer<String>> transferListeners = new ArrayList<>();
  private final Uploader uploader;
  private boolean hasWarnedOfRetention;
  private BiFunction<String, Long, Uploader.LogConfirmation> confirmations =
      (key, round) -> Uploader.LogConfirmation.NONE;
  private WriteSizeProbe sizeProbe = WriteSizeProbe.UNLIMITED;
  private int nextExcerptId;

  /** The loads in flight at one priority, each with the callbacks that wait for it. */
  private record Loader(
      StoreClient client, MemoryBudget.Account account, Map<PageAddress, List<Waiter>> loads) {}

  private record Waiter(
      BooleanSupplier isAbandoned, Consumer<Page> onLoaded, Consumer<PageFailure> onFailure) {}

  /** The store client that a load uses. */
  public enum Priority {
    FOREGROUND,
    BACKGROUND
  }

  public PageStore(
      Scheduler scheduler,
      StoreClient foreground,
      StoreClient background,
      Metrics metrics,
      StateSettings settings,
      MemoryBudget memory,
      MemoryBudget.Account foregroundAccount) {
    this.scheduler = scheduler;
    this.clock = new ClusterClock(scheduler, foreground);
    this.cache = new PageCache(settings.cacheBytes(), memory, scheduler);
    this.reservations = new PageReservations(scheduler, settings);
    this.retryReservations = new PageReservations(scheduler, settings);
    this.retryAccount =
        memory.getAccount(
            foregroundAccount.getName() + RETRY_ACCOUNT_SUFFIX, MemoryBudget.Priority.BACKGROUND);
    this.writeAccount = memory.getAccount("page_writes", MemoryBudget.Priority.RECLAIM);
    this.foreground = new Loader(foreground, foregroundAccount, new HashMap<>());
    this.background =
        new Loader(
            background,
            memory.getAccount("background_pages", MemoryBudget.Priority.RECLAIM),
            new HashMap<>());
    this.uploader = new Uploader(background, Uploader.LogConfirmation.NONE);
    this.readCount = metrics.getCounter("page_reads_total");
    this.writeCount = metrics.getCounter("page_writes_total");
    this.writtenBytes = metrics.getCounter("page_written_bytes_total");
    this.deleteCount = metrics.getCounter("page_deletes_total");
    metrics.setGauge("page_cache_bytes", cache::getSizeBytes);
    metrics.setGauge("id_filter_bits_per_id", cache::getFilterBitsPerId);
  }

  public TimeBounds readTime() {
    return clock.readTime();
  }

  public ClusterClock getClock() {
    return clock;
  }

  public FeatureLevel getFeatureLevel() {
    return foreground.client().getFeatureLevel();
  }

  public PageCache getCache() {
    return cache;
  }

  /**
   * Returns a pinned or cached page, or records a miss and returns null.
   *
   * @param protect whether this is a point read, which protects a cached page from eviction
   */
  public @Nullable Page find(PageAddress address, PagePins pins, boolean protect) {
    Page page = pins.find(address);
    if (page == null) {
      page = cache.get(address, protect);
      if (page == null) {
        pins.addMiss(address);
      }
    }
    return page;
  }

  /** Like {@link #find}, but aborts the read on a miss. */
  public Page get(PageAddress address, PagePins pins, boolean protect) {
    Page page = find(address, pins, protect);
    if (page == null) {
      throw new PageMissException();
    }
    return page;
  }

  /**
   * Loads, caches and pins all misses of {@code pins}, then reports one failure or null. All its
   * pages have a reservation until {@code callback} returns. A load that must wait for memory first
   * unpins its pages, so no two loads wait for each other. The foreground loads of failing keys
   * move to an account of their own.
   */
  public void loadMisses(
      PagePins pins, Priority priority, Consumer<@Nullable PageFailure> callback) {
    List<PageAddress> addresses = new ArrayList<>(pins.takeMisses());
    int missCount = addresses.size();
    pins.unpinReadLeaves();
    addresses.addAll(pins.getPinnedAddresses());
    pins.reservationCount++;
    new MissLoad(addresses, missCount, pins, priority, callback).startLoad(missCount);
  }

  /** One attempt of {@link #loadMisses}, in the account for either healthy or failing keys. */
  private final class MissLoad {
    private final List<PageAddress> addresses;
    private final int missCount;
    private final PagePins pins;
    private final Priority priority;
    private final Consumer<@Nullable PageFailure> callback;
    private final boolean isRetry;
    private final PageReservations pool;
    private Scheduler.@Nullable Cancellable waitTimer;
    private boolean isWaitCancelled;
    private boolean needsRestart;

    MissLoad(
        List<PageAddress> addresses,
        int missCount,
        PagePins pins,
        Priority priority,
        Consumer<@Nullable PageFailure> callback) {
      this.addresses = addresses;
      this.missCount = missCount;
      this.pins = pins;
      this.priority = priority;
      this.callback = callback;
      isRetry = needsRetryAccount(addresses, priority);
      pool = isRetry ? retryReservations : reservations;
    }

    /** All but the first {@code unpinnedCount} addresses are pinned. */
    void startLoad(int unpinnedCount) {
      MemoryBudget.Account account =
          isRetry
              ? retryAccount
              : (priority == Priority.FOREGROUND ? foreground : background).account();
      if (pool.tryReservePages(account, addresses)) {
        loadPages(unpinnedCount);
      } else {
        pins.retainPages(Set.of());
        scheduleWaitCheck(pool.reservePagesAsync(account, addresses, this::handleGrant));
      }
    }

    private boolean isWaitObsolete() {
      return !foreground.client().isActive()
          || pins.isAbandoned.getAsBoolean()
          || isRetry != needsRetryAccount(addresses, priority);
    }

    private void scheduleWaitCheck(Runnable cancelWait) {
      waitTimer =
          scheduler.schedule(
              WAIT_CHECK_NANOS,
              () -> {
                if (isWaitObsolete()) {
                  isWaitCancelled = true;
                  cancelWait.run();
                  restartUnlessAbandoned();
                } else {
                  pins.onWaitForMemory.run();
                  scheduleWaitCheck(cancelWait);
                }
              });
    }

    private void handleGrant() {
      requireNonNull(waitTimer).cancel();
      if (isWaitCancelled) {
        pool.releasePages(addresses);
      } else if (isWaitObsolete()) {
        pool.releasePages(addresses);
        restartUnlessAbandoned();
      } else {
        loadPages(addresses.size());
      }
    }

    /**
     * Only the first {@code missCount} pages can fail: a checkpoint may have replaced the others.
     */
    private void loadPages(int pageCount) {
      Countdown countdown = new Countdown(scheduler, pageCount, this::finishLoad);
      for (int index = 0; index < pageCount; index++) {
        PageAddress address = addresses.get(index);
        Consumer<Page> onLoaded =
            page -> {
              pins.pin(address, page);
              countdown.succeed();
            };
        load(
            address.toStoredPage(),
            priority,
            new Waiter(
                this::handleFailedRead,
                onLoaded,
                index < missCount ? countdown::fail : unused -> countdown.succeed()));
      }
    }

    /** Returns whether this attempt stops waiting for the page. */
    private boolean handleFailedRead() {
      if (pins.isAbandoned.getAsBoolean()) {
        return true;
      }
      needsRestart |= !isRetry && needsRetryAccount(addresses, priority);
      return needsRestart;
    }

    private void finishLoad(@Nullable PageFailure failure) {
      if (needsRestart) {
        pins.retainPages(Set.of());
        pool.releasePages(addresses);
        restartUnlessAbandoned();
      } else {
        reportResult(failure, addresses);
      }
    }

    private void restartUnlessAbandoned() {
      if (!foreground.client().isActive()) {
        // Callbacks have ended, so nothing would release a new reservation.
        return;
      }
      if (pins.isAbandoned.getAsBoolean()) {
        reportResult(new PageFailure("the page load was abandoned", false), List.of());
      } else {
        new MissLoad(addresses, missCount, pins, priority, callback).startLoad(addresses.size());
      }
    }

    private void reportResult(@Nullable PageFailure failure, List<PageAddress> reservedAddresses) {
      pins.releaseReservation();
      pins.release =
          () -> {
            pins.reservationCount--;
            pool.releasePages(reservedAddresses);
          };
      callback.accept(failure);
      if (!pins.reservationExtended) {
        pins.releaseReservation();
      }
    }
  }

  private boolean needsRetryAccount(List<PageAddress> addresses, Priority priority) {
    return priority == Priority.FOREGROUND
        && !addresses.isEmpty()
        && foreground.client().getHealth().isKeyFailing(addresses.get(0).key());
  }

  private void load(PageAddress address, Priority priority, Waiter waiter) {
    Page cached = cache.get(address, false);
    if (cached != null) {
      scheduler.execute(() -> waiter.onLoaded().accept(cached));
      return;
    }
    // A request never joins a background load, which may be queued behind other background work.
    Loader loader =
        priority == Priority.FOREGROUND || foreground.loads().containsKey(address)
            ? foreground
            : background;
    List<Waiter> waiters = loader.loads().computeIfAbsent(address, unused -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() > 1) {
      return;
    }
    read(
        loader.client(),
        () -> {
          failAbandonedWaiters(address, waiters);
          return !waiters.isEmpty();
        },
        address,
        page -> {
          loader.loads().remove(address);
          cache.put(address, page);
          waiters.forEach(each -> each.onLoaded().accept(page));
        },
        failure -> {
          loader.loads().remove(address);
          waiters.forEach(each -> each.onFailure().accept(failure));
        });
  }

  private void failAbandonedWaiters(PageAddress address, List<Waiter> waiters) {
    var failure =
        new PageFailure("the read of object " + address.getObjectName() + " was abandoned", false);
    waiters.removeIf(
        waiter -> {
          boolean isAbandoned = waiter.isAbandoned().getAsBoolean();
          if (isAbandoned) {
            scheduler.execute(() -> waiter.onFailure().accept(failure));
          }
          return isAbandoned;
        });
  }

  /** Reads a page in the background, bypassing the cache. */
  public void read(PageAddress address, Consumer<Page> onLoaded, Consumer<PageFailure> onFailure) {
    read(background.client(), () -> true, address, onLoaded, onFailure);
  }

  private void read(
      StoreClient client,
      BooleanSupplier shouldRetry,
      PageAddress address,
      Consumer<Page> onLoaded,
      Consumer<PageFailure> onFailure) {
    readCount.increment();
    Uploader.getContent(
        (request, callback) -> client.getWhile(shouldRetry, request, callback),
        address.toGetRequest(),
        result -> {
          if (!(result instanceof Found found)) {
            onFailure.accept(
                new PageFailure("object " + address.getObjectName() + " is missing", true));
            return;
          }
          Page page;
          try {
            page = PageCodec.decode(address, found.body());
          } catch (CorruptObjectException e) {
            onFailure.accept(new PageFailure(requireNonNull(e.getMessage()), false));
            return;
          }
          reportTransfer(address);
          onLoaded.accept(page);
        });
  }

  /**
   * Passes the key of each page that is read or stored to {@code listener}; returns its removal.
   */
  public Runnable addTransferListener(Consumer<String> listener) {
    transferListeners.add(listener);
    return () -> transferListeners.remove(listener);
  }

  private void reportTransfer(PageAddress address) {
    transferListeners.forEach(listener -> listener.accept(address.key()));
  }

  public int createExcerptId() {
    return nextExcerptId++;
  }

  public long createPageId() {
    return scheduler.getRandom().nextLong();
  }

  /**
   * Stores a new page object, and caches it unless it is a large value. Fails once {@code
   * isAbandoned} holds, since a later holder may have erased the page's content.
   */
  public void write(
      NewPage page,
      BooleanSupplier isAbandoned,
      Runnable onStored,
      Consumer<PageFailure> onFailure) {
    writeCount.increment();
    writtenBytes.add(page.body().size());
    MemoryBudget.Reservation reservation = writeAccount.createReservation();
    // The reservation of a large write already covers the copies of its values.
    if (!(page.contents() instanceof Page.Value)) {
      reservation.resize(page.body().size());
      cache.put(page.address(), page.contents());
    }
    String name = page.address().getObjectName();
    Consumer<Boolean> callback =
        isStored -> {
          reservation.release();
          if (isStored) {
            reportTransfer(page.address());
            onStored.run();
          } else {
            onFailure.accept(new PageFailure("the put of object " + name + " was abandoned", true));
          }
        };
    if (page.isErasable()) {
      Uploader.LogConfirmation confirmation =
          confirmations.apply(page.address().key(), page.address().round());
      uploader.uploadObject(name, page.body(), confirmation, isAbandoned, callback);
    } else {
      uploader.uploadNonErasableObject(name, page.body(), isAbandoned, callback);
    }
  }

  /**
   * The {@code body} of a page object, in which {@code address} decodes to {@code contents}.
   *
   * @param isErasable false only for request ids without results, which an erasure keeps unchanged
   *     (safety rule 20)
   */
  public record NewPage(PageAddress address, Page contents, ByteString body, boolean isErasable) {}

  public void setConfirmations(BiFunction<String, Long, Uploader.LogConfirmation> confirmations) {
    this.confirmations = confirmations;
  }

  public WriteSizeProbe getSizeProbe() {
    return sizeProbe;
  }

  public void setSizeProbe(WriteSizeProbe sizeProbe) {
    this.sizeProbe = sizeProbe;
  }

  /** Deletes pages that no head references or ever will. */
  public void delete(List<PageAddress> addresses) {
    addresses.forEach(cache::remove);
    deleteCount.add(addresses.size());
    background.client().deleteGarbage(addresses.stream().map(PageAddress::getObjectName).toList());
  }

  /**
   * Reports whether the deletions so far have left no copy. The responses to those may be lost, or
   * have gone to other processes, so this needs a probe. Logs and the history are in other shards.
   */
  void checkDeletionsPermanent(String key, Consumer<Boolean> callback) {
    StoreClient client = background.client();
    if (client.getHealth().hasCreatedVersion()) {
      callback.accept(false);
      return;
    }
    client.probeRetentionOfAllShards(
        key,
        problem -> {
          if (problem != null && !hasWarnedOfRetention) {
            LOGGER.warn("{}", problem);
          }
          hasWarnedOfRetention = problem != null;
          callback.accept(problem == null);
        });
  }

  void deleteObjects(List<String> names, Runnable onDeleted) {
    if (names.isEmpty()) {
      onDeleted.run();
      return;
    }
    background
        .client()
        .deleteAll(
            names,
            () -> {
              deleteCount.add(names.size());
              onDeleted.run();
            });
  }

  /** Reads a whole object; an absent one is empty. */
  void readObject(String name, Consumer<ByteString> callback) {
    background
        .client()
        .get(
            GetRequest.of(name),
            result ->
                callback.accept(result instanceof Found found ? found.body() : ByteString.EMPTY));
  }

  void listObjects(String key, Consumer<List<String>> callback) {
    background.client().listAll(ObjectNames.getPagePrefix(key), callback);
  }
}
