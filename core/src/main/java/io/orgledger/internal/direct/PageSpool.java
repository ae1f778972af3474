package io.orgledger.internal.direct;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages of one scanned key in a temporary file, where no checkpoint deletes them. Pages
 * are immutable, so each pass downloads only those that are new since the previous one.
 */
final class PageSpool extends ForwardingObjectStore {
  private static final int MAX_DOWNLOAD_COUNT = 64;
  private static final long MAX_DOWNLOAD_BYTES = 16 << 20;

  /** Its states read through this spool. */
  final StoredKeyLoader loader;

  private final StoreOperation<?> operation;
  private final StoreClient client;
  private final Map<String, Extent> extentsByName = new HashMap<>();
  private long sizeBytes;

  // Guarded by this.
  private @Nullable FileChannel file;
  private boolean closed;

  private record Extent(long offset, int length, String etag) {}

  private interface FileTask {
    ByteString run(FileChannel channel) throws IOException;
  }

  PageSpool(StoreOperation<?> operation) {
    super(operation.session.store);
    this.operation = operation;
    client = new StoreClient(this, operation.scheduler, operation::isActive);
    loader =
        new StoredKeyLoader(
            client,
            new PagedStateStore(
                operation.scheduler,
                client,
                client,
                new Metrics(),
                StoreSession.STATE_SETTINGS.withCacheBytes(0)));
  }

  /** Spools every page of {@code state} that still exists, and reports one failure or null. */
  void copyPages(KeyState state, Consumer<@Nullable PageFailure> callback) {
    long pageBytes =
        Math.max(state.estimateLargestPageBytes(), StoreSession.STATE_SETTINGS.pageBytes());
    int concurrency =
        (int)
            Math.min(
                MAX_DOWNLOAD_COUNT,
                1
                    + operation.reservePreloadBytes(MAX_DOWNLOAD_BYTES) / pageBytes
                    + StoredKey.MAX_BATCH_BYTES / pageBytes);
    state.findPages(
        (pageNames, nodeFailures) -> {
          SortedMap<String, PageFailure> failures = new TreeMap<>(nodeFailures);
          Iterator<String> names =
              pageNames.stream()
                  .filter(name -> !extentsByName.containsKey(name))
                  .toList()
                  .iterator();
          int[] runningCount = {concurrency};
          for (int index = 0; index < concurrency; index++) {
            downloadPages(
                names,
                failures,
                () -> {
                  if (--runningCount[0] == 0) {
                    callback.accept(failures.isEmpty() ? null : failures.get(failures.firstKey()));
                  }
                });
          }
        });
  }

  private void downloadPages(
      Iterator<String> names, Map<String, PageFailure> failures, Runnable onDone) {
    if (!names.hasNext()) {
      onDone.run();
      return;
    }
    String name = names.next();
    client.get(
        GetRequest.of(name),
        result -> {
          if (!extentsByName.containsKey(name)) {
            failures.put(name, new PageFailure("object " + name + " is missing", true));
          }
          operation.reportProgress();
          downloadPages(names, failures, onDone);
        });
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    Extent extent = extentsByName.get(request.name());
    if (extent != null) {
      readPage(request, extent, callback);
      return;
    }
    delegate.get(
        request,
        result -> {
          if (request.name().startsWith(ObjectNames.PAGE_PREFIX)
              && request.length() == 0
              && result instanceof Found found
              && !Uploader.isPlaceholder(found.body())) {
            writePage(request.name(), found, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  private void readPage(GetRequest request, Extent extent, Consumer<GetResult> callback) {
    int start = (int) Math.min(request.offset(), extent.length);
    int length =
        request.length() == 0 ? extent.length : Math.min(request.length(), extent.length - start);
    runFileTask(
        channel ->
            UnsafeByteOperations.unsafeWrap(
                Channels.newInputStream(channel.position(extent.offset + start))
                    .readNBytes(length)),
        body -> callback.accept(new Found(body, extent.etag)));
  }

  private void writePage(String name, Found page, Consumer<GetResult> callback) {
    Extent extent = new Extent(sizeBytes, page.body().size(), page.etag());
    sizeBytes += extent.length;
    runFileTask(
        channel -> {
          page.body()
              .newInput()
              .transferTo(Channels.newOutputStream(channel.position(extent.offset)));
          return page.body();
        },
        body -> {
          extentsByName.put(name, extent);
          callback.accept(page);
        });
  }

  /** Runs {@code task} off the event loop, and then {@code next} on it. */
  private void runFileTask(FileTask task, Consumer<ByteString> next) {
    operation.callbackExecutor.execute(
        () -> {
          try {
            ByteString result = runLocked(task);
            operation.scheduler.execute(() -> next.accept(result));
          } catch (IOException e) {
            operation.scheduler.execute(
                () ->
                    operation.fail(
                        new UncheckedIOException("cannot spool pages in java.io.tmpdir: " + e, e)));
          }
        });
  }

  private synchronized ByteString runLocked(FileTask task) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("orgledger-pages", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return task.run(file);
  }

  /** Deletes the file. */
  void close() {
    runFileTask(
        channel -> {
          closed = true;
          channel.close();
          return ByteString.EMPTY;
        },
        none -> {});
  }
}
