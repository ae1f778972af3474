package io.orgledger.internal.baseline;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.Engine;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of one key in batches. A batch that writes ends with a CAS of the whole state
 * on the head, and any other batch with a GET that shows the head unchanged. The first CAS after a
 * load is the takeover: it has the next round, and changes the ETag that the old holder needs.
 */
final class HeadCommitter {
  private static final int MAX_QUEUE_LENGTH = 10_000;

  /** What all keys of a replica share. */
  record Context(
      String replicaName,
      Scheduler scheduler,
      StoreClient store,
      StateStore states,
      OperationRunner runner,
      Engine.Listener listener) {}

  private record Call(Request request, Consumer<Response> callback) {}

  private final Context context;
  private final String key;
  private final String headName;
  private final List<Completed> outcomes = new ArrayList<>();
  private List<Call> queue = new ArrayList<>();
  private List<Call> batch = List.of();
  private Head head = Head.getDefaultInstance();
  private @Nullable String etag;
  private @Nullable KeyState state;
  private boolean held;

  HeadCommitter(Context context, String key) {
    this.context = context;
    this.key = key;
    headName = ObjectNames.getHeadName(key);
  }

  void submit(Request request, Consumer<Response> callback) {
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      callback.accept(
          BaselineEngine.createFailure(
              Response.Status.STATUS_UNAVAILABLE, MAX_QUEUE_LENGTH + " requests are queued"));
      return;
    }
    queue.add(new Call(request, callback));
    if (queue.size() == 1) {
      context.scheduler().execute(this::startBatch);
    }
  }

  private void startBatch() {
    if (!batch.isEmpty() || queue.isEmpty()) {
      return;
    }
    batch = queue;
    queue = new ArrayList<>();
    if (held) {
      runBatch(new PagePins());
    } else {
      context.store().get(GetRequest.of(headName), this::openHead);
    }
  }

  private void openHead(GetResult result) {
    try {
      etag = null;
      head = Head.getDefaultInstance();
      if (result instanceof Found found) {
        etag = found.etag();
        head = ObjectFormat.HEAD.decode(headName, found.body(), Head.parser());
      }
      state = context.states().openState(key, head.getSnapshot());
    } catch (CorruptObjectException e) {
      abortBatch(Response.Status.STATUS_UNAVAILABLE, String.valueOf(e.getMessage()));
      return;
    }
    runBatch(new PagePins());
  }

  private long getRound() {
    return held ? head.getRound() : head.getRound() + 1;
  }

  private void runBatch(PagePins pins) {
    KeyState current = requireNonNull(state);
    while (outcomes.size() < batch.size()) {
      Request request = batch.get(outcomes.size()).request();
      OperationRunner.Outcome outcome =
          request.getKind() == Request.Kind.KIND_EXPLAIN
              ? explainKey(current)
              : context.runner().runRequest(key, getRound(), current, request, pins);
      if (!(outcome instanceof Completed completed)) {
        current.loadPages(pins, result -> resumeBatch(result, pins));
        return;
      }
      outcomes.add(completed);
    }
    if (current.getVersion() > head.getSnapshot().getBuffer().getLastVersion()
        || (!held && etag != null)) {
      commitHead(current);
    } else {
      context.store().get(new GetRequest(headName, 0, 0, etag), this::confirmBatch);
    }
  }

  private void resumeBatch(KeyState.LoadResult result, PagePins pins) {
    if (result instanceof KeyState.PageFailure failure) {
      abortBatch(Response.Status.STATUS_UNAVAILABLE, failure.reason());
    } else {
      runBatch(pins);
    }
  }

  private Completed explainKey(KeyState current) {
    KeyDiagnostics diagnostics =
        KeyDiagnostics.newBuilder()
            .setHolder(context.replicaName())
            .setPreferredOwner(context.replicaName())
            .setQueueDepth(queue.size())
            .setStateBytes(current.getStateBytes())
            .build();
    return new Completed(
        Response.newBuilder()
            .setStatus(Response.Status.STATUS_READ)
            .setRound(getRound())
            .setVersion(current.getVersion())
            .setResult(diagnostics.toByteString())
            .build(),
        null);
  }

  private void commitHead(KeyState current) {
    // The log id stays 0, which tells a store read that the head is the whole state.
    Head newHead =
        Head.newBuilder()
            .setKey(key)
            .setRound(getRound())
            .setNonce(held ? head.getNonce() : context.scheduler().getRandom().nextLong())
            .setPutCount(head.getPutCount() + 1)
            .setSnapshot(current.encodeSnapshot())
            .build();
    context
        .store()
        .compareAndSwap(
            headName,
            ObjectFormat.HEAD.encode(newHead),
            etag,
            /* hedgeDelayNanos= */ 0,
            result -> completeCommit(newHead, result));
  }

  private void completeCommit(Head newHead, StoreClient.SwapResult result) {
    if (!(result instanceof StoreClient.Swapped swapped)) {
      abortBatch(Response.Status.STATUS_UNKNOWN, "another replica has replaced the head");
      return;
    }
    head = newHead;
    etag = swapped.etag();
    if (!held) {
      held = true;
      context.listener().onKeyAcquired(key, head.getRound());
    }
    answerBatch();
  }

  private void confirmBatch(GetResult result) {
    if (etag == null ? result instanceof Absent : result instanceof NotModified) {
      answerBatch();
    } else {
      abortBatch(Response.Status.STATUS_UNAVAILABLE, "another replica has replaced the head");
    }
  }

  private void answerBatch() {
    for (int index = 0; index < batch.size(); index++) {
      Completed outcome = outcomes.get(index);
      Response response = outcome.response();
      // A key without a head has no round yet.
      batch
          .get(index)
          .callback()
          .accept(held ? response : response.toBuilder().clearRound().build());
      Runnable afterSave = outcome.afterSave();
      if (afterSave != null) {
        afterSave.run();
      }
    }
    finishBatch();
  }

  private void abortBatch(Response.Status status, String reason) {
    if (held) {
      held = false;
      context.listener().onKeyLost(key, head.getRound());
    }
    state = null;
    batch.forEach(call -> call.callback().accept(BaselineEngine.createFailure(status, reason)));
    finishBatch();
  }

  private void finishBatch() {
    batch = List.of();
    outcomes.clear();
    context.scheduler().execute(this::startBatch);
  }
}
