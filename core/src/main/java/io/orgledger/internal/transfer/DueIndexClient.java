package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.due.DuePartition;
import io.orgledger.internal.execution.Submitter;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.DueQuery;
import io.orgledger.internal.proto.DueQueryResult;
import io.orgledger.internal.proto.DueUpdate;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the partitions of the due index, wherever they are held. The changes of a short
 * period share one write for each partition. Each callback runs once, in a task of the scheduler.
 */
public final class DueIndexClient {
  private static final long BATCH_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int MAX_BATCH_SIZE = 256;

  private final Scheduler scheduler;
  private final Submitter submitter;
  private final Map<String, Batch> batchesByIndexKey = new LinkedHashMap<>();

  private record Batch(DueUpdate.Builder update, List<Consumer<Boolean>> callbacks) {}

  public DueIndexClient(Scheduler scheduler, Submitter submitter) {
    this.scheduler = scheduler;
    this.submitter = submitter;
  }

  /** Reports whether {@code entry} is known to be saved. Otherwise it may be saved at any time. */
  public void addEntry(DueEntry entry, Consumer<Boolean> callback) {
    joinBatch(entry, callback).addAdditions(entry);
  }

  /** A log must have saved an acquire of a round after that of {@code entry} (safety rule 41). */
  void removeEntry(DueEntry entry, Runnable onDone) {
    joinBatch(entry, isSaved -> onDone.run()).addRemovals(entry);
  }

  /** Passes on null if the query has failed. */
  void queryEntries(String indexKey, DueQuery query, Consumer<@Nullable DueQueryResult> callback) {
    submitter.submit(
        createRequest(indexKey, Request.Kind.KIND_QUERY, DuePartition.QUERY_OPERATION, query),
        TIMEOUT_NANOS,
        response -> scheduler.execute(() -> callback.accept(decodeResult(response))));
  }

  /** What a probe has found out about a partition. */
  public enum Condition {
    INTACT,
    DAMAGED,
    UNKNOWN
  }

  /** Reads the partition's first entry, which also fails if its holder has met a damaged page. */
  public void checkDamaged(String indexKey, Consumer<Condition> callback) {
    DueQuery query = DueQuery.newBuilder().setUntilMillis(Long.MAX_VALUE).setLimit(1).build();
    submitter.submit(
        createRequest(indexKey, Request.Kind.KIND_QUERY, DuePartition.QUERY_OPERATION, query),
        TIMEOUT_NANOS,
        response -> scheduler.execute(() -> callback.accept(toCondition(response))));
  }

  private static Condition toCondition(Response response) {
    if (response.getErrorCode().equals(ErrorCodes.CORRUPT_STATE)) {
      return Condition.DAMAGED;
    }
    return response.getStatus() == Status.STATUS_READ ? Condition.INTACT : Condition.UNKNOWN;
  }

  private static @Nullable DueQueryResult decodeResult(Response response) {
    try {
      return response.getStatus() == Status.STATUS_READ
          ? DueQueryResult.parseFrom(response.getResult())
          : null;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the result of a query of the due index is malformed", e);
    }
  }

  private DueUpdate.Builder joinBatch(DueEntry entry, Consumer<Boolean> callback) {
    String indexKey = DueIndex.getIndexKey(entry.getKey());
    if (batchesByIndexKey.isEmpty()) {
      scheduler.schedule(BATCH_DELAY_NANOS, this::sendBatches);
    }
    Batch batch = batchesByIndexKey.get(indexKey);
    if (batch != null && batch.callbacks.size() == MAX_BATCH_SIZE) {
      sendBatch(indexKey, batch);
      batch = null;
    }
    if (batch == null) {
      batch = new Batch(DueUpdate.newBuilder(), new ArrayList<>());
      batchesByIndexKey.put(indexKey, batch);
    }
    batch.callbacks.add(callback);
    return batch.update;
  }

  private void sendBatches() {
    batchesByIndexKey.forEach(this::sendBatch);
    batchesByIndexKey.clear();
  }

  private void sendBatch(String indexKey, Batch batch) {
    submitter.submit(
        createRequest(
            indexKey, Request.Kind.KIND_WRITE, DuePartition.UPDATE_OPERATION, batch.update.build()),
        TIMEOUT_NANOS,
        response -> {
          boolean isSaved = response.getStatus() == Status.STATUS_SAVED;
          scheduler.execute(() -> batch.callbacks.forEach(callback -> callback.accept(isSaved)));
        });
  }

  private static Request createRequest(
      String indexKey, Request.Kind kind, String operation, MessageLite input) {
    return Request.newBuilder()
        .setKey(indexKey)
        .setKind(kind)
        .setOperation(operation)
        .setInput(input.toByteString())
        .build();
  }
}
