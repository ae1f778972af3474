package io.orgledger.internal.direct;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.MarkerCoverage;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.history.RetentionCache;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.standby.ImportNotifier;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.PacedStore;
import io.orgledger.internal.store.StoreClient;
import java.util.function.BooleanSupplier;

/**
 * The store client and the caches of pages and log indexes that a worker's operations share. The
 * client retries without limit, so a timeout retires the session: it gets no new operations, and
 * its retries end with its last one.
 */
final class StoreSession {
  private static final int LOG_CACHE_HEAP_DIVISOR = 8;
  private static final int PRELOAD_HEAP_DIVISOR = 16;

  /** Keys are seldom read twice, and the pages in use are pinned. */
  static final StateSettings STATE_SETTINGS = StateSettings.DEFAULT.withCacheBytes(8 << 20);

  final PacedStore store;
  final StoreClient client;
  final StateStore states;
  final LogReaderCache logs;
  final StoredKeyLoader loader;
  final MarkerCoverage markerCoverage;
  final ChallengeIssuer challenges;
  final RetentionCache retention;
  final ImportNotifier importNotifier;

  private final BooleanSupplier isStopped;

  /** The heap that operations may still reserve for preloaded pages. */
  long freePreloadBytes = Runtime.getRuntime().maxMemory() / PRELOAD_HEAP_DIVISOR;

  int operationCount;
  boolean retired;

  StoreSession(Scheduler scheduler, PacedStore store, BooleanSupplier isStopped) {
    this.store = store;
    this.isStopped = isStopped;
    client =
        new StoreClient(store, scheduler, () -> !isStopped() && (!retired || operationCount > 0));
    challenges = new ChallengeIssuer(scheduler, client);
    retention = new RetentionCache(scheduler, client);
    importNotifier = new ImportNotifier(scheduler, client);
    var pagedStates = new PagedStateStore(scheduler, client, client, new Metrics(), STATE_SETTINGS);
    pagedStates.setConfirmations((key, round) -> new ImportConfirmation(client, key, round));
    states = pagedStates;
    logs = new LogReaderCache(client, Runtime.getRuntime().maxMemory() / LOG_CACHE_HEAP_DIVISOR);
    loader = new StoredKeyLoader(client, states, logs);
    markerCoverage = new MarkerCoverage(client);
  }

  boolean isStopped() {
    return isStopped.getAsBoolean();
  }
}
