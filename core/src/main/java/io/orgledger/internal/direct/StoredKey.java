package io.orgledger.internal.direct;

import io.orgledger.internal.execution.StateReader;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One consistent version of a key, read from the store, whose pages load on demand. */
final class StoredKey {
  private static final int MAX_RESTART_COUNT = 19;

  /**
   * The restarts after which a scan spools pages: if its entries exceed its memory, and in any
   * case.
   */
  private static final int LARGE_SPOOL_RESTART_COUNT = 2;

  private static final int SPOOL_RESTART_COUNT = 8;

  /** The ids of about 3 s at 50,000 writes a second; older runs last long enough to be streamed. */
  private static final long MAX_PRELOADED_ID_BYTES = 4 << 20;

  /** The most pages that a batch of more than one item may need: twice a scan's readahead. */
  static final long MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_SIZE = 1024;

  /** 0 if the key has no head. */
  final long round;

  final KeyState state;

  /** Null if the key has no head. */
  final StoredKeyLoader.@Nullable Loaded loaded;

  private final Reading reading;

  /** The pages of the previous batch, which include those that it has read ahead. */
  private @Nullable PagePins batchPins;

  private int batchSize = MAX_BATCH_SIZE;

  /** Reads up to {@code size} items. */
  interface BatchReader<T> {
    T readBatch(StateReader view, int size);
  }

  /** What lasts across the versions that one operation tries. */
  private record Reading(
      StoreOperation<?> operation,
      String key,
      Consumer<StoredKey> onLoaded,
      Set<String> absentPages,
      PagePins preloadedPages,
      @Nullable PageSpool spool) {}

  private StoredKey(Reading reading, StoredKeyLoader.@Nullable Loaded loaded) {
    this.reading = reading;
    this.loaded = loaded;
    round = loaded == null ? 0 : loaded.round();
    state =
        loaded == null
            ? reading.operation.session.states.openEmptyState(reading.key)
            : loaded.state();
  }

  /**
   * Loads {@code key}, or fails {@code operation}. {@code onLoaded} runs again, with a newer
   * version, whenever a read finds that a checkpoint has deleted one of its pages.
   */
  static void load(StoreOperation<?> operation, String key, Consumer<StoredKey> onLoaded) {
    operation.readKey = key;
    load(new Reading(operation, key, onLoaded, new HashSet<>(), new PagePins(), null));
  }

  private static void load(Reading reading) {
    PageSpool spool = reading.spool;
    StoredKeyLoader loader = spool == null ? reading.operation.session.loader : spool.loader;
    loader.load(reading.key, reading.operation.readMemory, result -> handleLoad(reading, result));
  }

  private static void handleLoad(Reading reading, StoredKeyLoader.Result result) {
    StoreOperation<?> operation = reading.operation;
    if (!operation.isActive()) {
      return;
    }
    if (result instanceof StoredKeyLoader.Corrupt corrupt && corrupt.isTransient()) {
      operation.failAsTimeout(corrupt.reason(), /* limitedToKey= */ true);
    } else if (result instanceof StoredKeyLoader.Corrupt corrupt) {
      operation.failAsCorrupt(corrupt.reason());
    } else if (result instanceof StoredKeyLoader.Loaded loaded) {
      reading.onLoaded.accept(new StoredKey(reading, loaded));
    } else {
      reading.onLoaded.accept(new StoredKey(reading, null));
    }
  }

  /**
   * Runs {@code next}, which reads the whole key. If an earlier pass lost a page to a checkpoint,
   * first loads the short-lived pages in parallel. Pages are immutable, so those that a later
   * version still references are kept across passes, and each pass has fewer to load. If memory is
   * not enough for that, they go to a {@link PageSpool}.
   */
  void preloadPages(Runnable next) {
    if (reading.absentPages.isEmpty()) {
      next.run();
      return;
    }
    StoreOperation<?> operation = reading.operation;
    if (reading.spool != null) {
      reading.spool.copyPages(state, failure -> finishLoad(failure, next));
      return;
    }
    long requiredBytes = MAX_PRELOADED_ID_BYTES + state.getStateBytes();
    long reservedBytes = operation.reservePreloadBytes(requiredBytes);
    if (reading.absentPages.size()
        >= (reservedBytes < requiredBytes ? LARGE_SPOOL_RESTART_COUNT : SPOOL_RESTART_COUNT)) {
      var spool = new PageSpool(operation);
      operation.cleanupAction = spool::close;
      load(
          new Reading(
              operation,
              reading.key,
              reading.onLoaded,
              reading.absentPages,
              new PagePins(),
              spool));
      return;
    }
    long idBytes = Math.min(reservedBytes, MAX_PRELOADED_ID_BYTES);
    pinPages(reservedBytes - idBytes, idBytes, next);
  }

  private void pinPages(long maxEntryBytes, long maxIdBytes, Runnable next) {
    state.pinPages(maxEntryBytes, maxIdBytes, reading.preloadedPages);
    if (reading.preloadedPages.hasMisses()) {
      loadPages(reading.preloadedPages, () -> pinPages(maxEntryBytes, maxIdBytes, next));
    } else {
      next.run();
    }
  }

  /** Runs {@code reader} until it misses no page, and passes its last result to {@code next}. */
  <T> void read(BiFunction<StateReader, PagePins, T> reader, Consumer<T> next) {
    read(reader, reading.preloadedPages.copyPages(), next);
  }

  private <T> void read(
      BiFunction<StateReader, PagePins, T> reader, PagePins pins, Consumer<T> next) {
    runReader(reader, pins, next, () -> loadPages(pins, () -> read(reader, pins, next)));
  }

  /** Like {@link #read}, with a size at which the batch's pages fit {@link #MAX_BATCH_BYTES}. */
  <T> void readBatch(BatchReader<T> reader, Consumer<T> next) {
    batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
    readBatch(reader, /* hasEarlierPages= */ batchPins != null, next);
  }

  private <T> void readBatch(BatchReader<T> reader, boolean hasEarlierPages, Consumer<T> next) {
    PagePins pins = batchPins != null ? batchPins : reading.preloadedPages.copyPages();
    batchPins = pins;
    Runnable onMiss =
        () -> {
          long pageBytes = pins.getRequiredBytes() - reading.preloadedPages.getRequiredBytes();
          if (pageBytes <= MAX_BATCH_BYTES || (batchSize == 1 && !hasEarlierPages)) {
            loadPages(pins, () -> readBatch(reader, hasEarlierPages, next));
            return;
          }
          batchPins = hasEarlierPages ? null : pins.copyPages();
          batchSize = hasEarlierPages ? batchSize : batchSize / 2;
          readBatch(reader, /* hasEarlierPages= */ false, next);
        };
    runReader((view, unused) -> reader.readBatch(view, batchSize), pins, next, onMiss);
  }

  private <T> void runReader(
      BiFunction<StateReader, PagePins, T> reader,
      PagePins pins,
      Consumer<T> next,
      Runnable onMiss) {
    var view = new StateReader(reading.key, state, pins, reading.operation.clock.getAsLong());
    T result;
    try {
      result = reader.apply(view, pins);
    } catch (PageMissException e) {
      onMiss.run();
      return;
    } finally {
      view.close();
    }
    if (pins.hasMisses()) {
      onMiss.run();
    } else {
      next.accept(result);
    }
  }

  private void loadPages(PagePins pins, Runnable onLoaded) {
    pins.setMemoryWaitListener(reading.operation::reportWaitForOtherLoads);
    pins.abandonLoadsWhen(() -> !reading.operation.isActive());
    state.loadPages(
        pins,
        result -> finishLoad(result instanceof PageFailure failure ? failure : null, onLoaded));
  }

  private void finishLoad(@Nullable PageFailure failure, Runnable onLoaded) {
    if (!reading.operation.isActive()) {
      return;
    }
    if (failure == null) {
      reading.operation.reportProgress();
      onLoaded.run();
    } else if (failure.absent() && reading.absentPages.size() == MAX_RESTART_COUNT) {
      reading.operation.failAsTimeout(
          "checkpoints deleted a page during each of "
              + (MAX_RESTART_COUNT + 1)
              + " passes; read the key while it gets fewer writes",
          /* limitedToKey= */ true);
    } else if (failure.absent() && reading.absentPages.add(failure.reason())) {
      // Only a page that a head still references after it was found absent is lost.
      load(reading);
    } else {
      reading.operation.failAsCorrupt(failure.reason());
    }
  }
}
