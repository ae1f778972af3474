package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Retention;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start-up requests to one shard or to a sharded store, made from the application's thread. A
 * transient failure is retried for a limited time; any other throws {@link
 * java.io.UncheckedIOException}.
 */
public final class BlockingShard {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockingShard.class);
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(20);

  /** Replicas that start together must not keep an overloaded shard overloaded. */
  private static final Backoff RETRY_BACKOFF_NANOS =
      new Backoff(MILLISECONDS.toNanos(100), SECONDS.toNanos(1));

  private static final int THREAD_COUNT = 32;
  private static final int MAX_PROBE_DELETION_COUNT = 10;

  private final ObjectStore store;
  private final String description;
  private final long retryTimeoutNanos;

  /** A decoded {@code cluster} object. */
  record StoredRecord(ClusterRecord record, String etag, boolean isFormat1) {}

  public BlockingShard(ObjectStore store, String description) {
    this(store, description, DEFAULT_RETRY_TIMEOUT);
  }

  /** Retries each request for up to {@code retryTimeout}. */
  public BlockingShard(ObjectStore store, String description, Duration retryTimeout) {
    retryTimeoutNanos = NANOSECONDS.convert(retryTimeout);
    this.store = store;
    this.description = description;
  }

  /** Runs the blocking {@code task} for each of {@code items}, several at a time. */
  static <T> void runForEach(List<T> items, Consumer<T> task) {
    Futures.runConcurrently(
        0,
        Math.min(THREAD_COUNT, items.size()),
        threadIndex -> {
          for (int index = threadIndex; index < items.size(); index += THREAD_COUNT) {
            task.accept(items.get(index));
          }
        });
  }

  @Nullable StoredRecord readRecord() {
    if (!(getObject(ObjectNames.CLUSTER) instanceof Found found)) {
      return null;
    }
    try {
      ClusterRecord record =
          ObjectFormat.CLUSTER.decode(ObjectNames.CLUSTER, found.body(), ClusterRecord.parser());
      return new StoredRecord(record, found.etag(), ObjectFormat.isFormat1(found.body()));
    } catch (CorruptObjectException e) {
      throw Futures.newFailure("cannot open " + description + ": " + e.getMessage());
    }
  }

  /** Tries to replace {@code expectedEtag} (null: absent), and returns the record that won. */
  StoredRecord swapRecord(ClusterRecord record, @Nullable String expectedEtag) {
    ByteString body = FeatureLevelStore.encodeRecord(record);
    if (putObject(ObjectNames.CLUSTER, body, PutCondition.replacing(expectedEtag))
        instanceof Accepted accepted) {
      return new StoredRecord(record, accepted.etag(), /* isFormat1= */ false);
    }
    StoredRecord winner = readRecord();
    if (winner == null) {
      throw Futures.newFailure("the cluster object of " + description + " was deleted");
    }
    return winner;
  }

  /**
   * Proves that the store accepts a put whose condition holds, rejects one whose is false, creates
   * no versions, and deletes objects.
   */
  void probeConditions() {
    String name =
        ObjectNames.PROBE_PREFIX + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    String absentName = name + "-absent";
    List<String> names = List.of(name, absentName);
    try {
      String staleEtag = expectAccepted(name, "1", PutCondition.IF_ABSENT);
      expectReadBack(name, staleEtag);
      expectAccepted(name, "2", PutCondition.replacing(staleEtag));
      expectRejected(name, "3", PutCondition.IF_ABSENT);
      expectRejected(name, "4", PutCondition.replacing(staleEtag));
      warnIfAbsentObjectMatches(absentName, staleEtag);
    } catch (UncheckedIOException e) {
      store.delete(names, deleted -> {});
      throw e;
    }
    probeDeletion(names);
  }

  /** The retry of a deletion whose response was lost shows no soft delete. */
  private void probeDeletion(List<String> names) {
    for (int attemptCount = 1; ; attemptCount++) {
      var deleted =
          (Deleted)
              this.<DeleteResult>retryRequest(
                  "delete " + names.get(0), callback -> store.delete(names, callback));
      if (deleted.retention() == Retention.NONE) {
        return;
      }
      if (deleted.retention() == Retention.RETAINED) {
        throw Futures.newFailure(
            description
                + " has soft delete for blobs enabled, which would keep all erased content: disable it");
      }
      if (attemptCount == MAX_PROBE_DELETION_COUNT) {
        throw Futures.newFailure(
            description + " found no object in " + attemptCount + " deletions of " + names.get(0));
      }
      putObject(names.get(0), ByteString.EMPTY, PutCondition.NONE);
    }
  }

  @Override
  public String toString() {
    return description;
  }

  private String expectAccepted(String name, String text, PutCondition condition) {
    ByteString body = ByteString.copyFromUtf8(text);
    if (putObject(name, body, condition) instanceof Accepted accepted) {
      if (accepted.isVersioned()) {
        throw Futures.newFailure(
            description
                + " has versioning enabled, which would keep all erased content: "
                + ObjectStore.VERSIONING_REMEDY);
      }
      return accepted.etag();
    }
    // The retry of an attempt that landed without a response is rejected.
    if (getObject(name) instanceof Found found && found.body().equals(body)) {
      return found.etag();
    }
    throw newProbeFailure(condition, "rejected a put whose condition was true");
  }

  /** A takeover or seal is conditional on an ETag that it has read, and a commit on one it got. */
  private void expectReadBack(String name, String etag) {
    String readEtag = getObject(name) instanceof Found found ? found.etag() : "no object";
    if (!readEtag.equals(etag)) {
      throw Futures.newFailure(
          "%s returned the ETag %s for a put, and %s for the next get: a proxy or cache in front of"
                  .formatted(description, etag, readEtag)
              + " the store must pass ETags on unchanged, and serve no stale object");
    }
  }

  private void expectRejected(String name, String text, PutCondition condition) {
    if (putObject(name, ByteString.copyFromUtf8(text), condition) instanceof Accepted) {
      throw newProbeFailure(condition, "accepted a put whose condition was false");
    }
  }

  /** Safety rule 20 relies on this rejection. Without it, only the later sweeps remain. */
  private void warnIfAbsentObjectMatches(String name, String etag) {
    if (putObject(name, ByteString.copyFromUtf8("5"), PutCondition.replacing(etag))
        instanceof Accepted) {
      LOGGER.warn(
          "{} accepts If-Match for an absent object: a delayed put can store erased content again"
              + " until the next sweep, and a head or root that is deleted from outside fences no"
              + " writer",
          description);
    }
  }

  private RuntimeException newProbeFailure(PutCondition condition, String observation) {
    return Futures.newFailure(
        description
            + " does not enforce "
            + (condition.ifAbsent() ? "If-None-Match" : "If-Match")
            + ": it "
            + observation
            + ". Without conditional writes, two replicas could overwrite each other's data");
  }

  GetResult getObject(String name) {
    return retryRequest("read " + name, callback -> store.get(GetRequest.of(name), callback));
  }

  public PutResult putObject(String name, ByteString body, PutCondition condition) {
    return retryRequest("write " + name, callback -> store.put(name, body, condition, callback));
  }

  List<String> listNames(String prefix) {
    List<String> names = new ArrayList<>();
    String token = null;
    do {
      Listed page = listPage(prefix, token);
      names.addAll(page.names());
      token = page.continuationToken();
    } while (token != null);
    return names;
  }

  /** Returns whether a replica or an import has stored a key or a log here. */
  boolean hasClusterData() {
    return hasHeads() || hasName(ObjectNames.LOG_PREFIX, ObjectNames::isRootName);
  }

  boolean hasHeads() {
    return hasName(ObjectNames.HEAD_PREFIX, ObjectNames::isHeadName);
  }

  private boolean hasName(String prefix, Predicate<String> filter) {
    String token = null;
    do {
      Listed page = listPage(prefix, token);
      if (page.names().stream().anyMatch(filter)) {
        return true;
      }
      token = page.continuationToken();
    } while (token != null);
    return false;
  }

  void deleteObjects(List<String> names) {
    int batchSize = store.getCapabilities().maxDeleteCount();
    for (int start = 0; start < names.size(); start += batchSize) {
      List<String> batch = names.subList(start, Math.min(names.size(), start + batchSize));

      this.<DeleteResult>retryRequest(
          "delete " + batch.get(0), callback -> store.delete(batch, callback));
    }
  }

  private Listed listPage(String prefix, @Nullable String token) {
    return (Listed)
        this.<ListResult>retryRequest(
            "list " + prefix, callback -> store.list(prefix, token, callback));
  }

  private <T> T retryRequest(String action, Consumer<Consumer<T>> request) {
    long startNanos = System.nanoTime();
    String fullAction = action + " in " + description;
    for (int retryCount = 0; ; retryCount++) {
      CompletableFuture<T> future = new CompletableFuture<>();
      request.accept(future::complete);
      T result = Futures.awaitCallback(future, fullAction);
      if (!(result instanceof Failed failure)) {
        return result;
      }
      if (failure.kind() == FailureKind.PERMANENT
          || System.nanoTime() - startNanos > retryTimeoutNanos
          || Thread.currentThread().isInterrupted()) {
        throw Futures.newFailure("cannot " + fullAction + ": " + failure.reason());
      }
      LockSupport.parkNanos(
          RETRY_BACKOFF_NANOS.sampleDelay(retryCount, ThreadLocalRandom.current()));
    }
  }
}
