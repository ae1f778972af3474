package io.orgledger.internal.embedded;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Response;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Collects the responses of one turn of the protocol thread, and hands them to each executor as one
 * task. A commit answers thousands of writes, and a task for each would cost more than the write.
 */
public final class ResponseBatcher {
  /** The heap of a response and its delivery, besides the result. */
  private static final int RESPONSE_BYTES = 256;

  private final Executor loop;
  private final MemoryBudget.@Nullable Account account;
  private final ResultCallbacks callbacks;
  private final Runnable flush = this::flush;
  private final IdentityHashMap<Executor, Batch> batchesByExecutor = new IdentityHashMap<>();
  private List<Batch> batches = new ArrayList<>();

  /** Receives the response to the request at {@code index} of a submission. */
  public interface Receiver {
    void onResponse(int index, Response response);
  }

  private record Delivery(Receiver receiver, int index, Response response) implements Runnable {
    @Override
    public void run() {
      receiver.onResponse(index, response);
    }
  }

  /** The responses for one executor. */
  static final class Batch {
    private final Executor executor;
    private final List<Delivery> deliveries = new ArrayList<>();
    private long heapBytes;
    private MemoryBudget.@Nullable Reservation reservation;

    Batch(Executor executor) {
      this.executor = executor;
    }

    void add(Receiver receiver, int index, Response response) {
      deliveries.add(new Delivery(receiver, index, response));
      // A callback decodes the result to a copy.
      heapBytes += RESPONSE_BYTES + 2 * MemoryBudget.getArrayBytes(response.getResult().size());
    }

    void dispatch(ResultCallbacks callbacks) {
      callbacks.execute(
          executor,
          () -> {
            deliveries.forEach(Callbacks::run);
            if (reservation != null) {
              reservation.release();
            }
          });
    }
  }

  public ResponseBatcher(Executor loop, ResultCallbacks callbacks) {
    this(loop, callbacks, null);
  }

  /** Counts each response in {@code account} until its callback has returned. */
  ResponseBatcher(
      Executor loop, ResultCallbacks callbacks, MemoryBudget.@Nullable Account account) {
    this.account = account;
    this.loop = loop;
    this.callbacks = callbacks;
  }

  public void add(Executor executor, Receiver receiver, int index, Response response) {
    if (batches.isEmpty()) {
      loop.execute(flush);
    }
    Batch batch = batchesByExecutor.get(executor);
    int resultBytes = response.getResult().size();
    if (!CallbackExecutor.isSmall(resultBytes) && executor instanceof CallbackExecutor futures) {
      batch = new Batch(futures.selectBySize(resultBytes));
      batches.add(batch);
    } else if (batch == null) {
      batch = new Batch(executor);
      batchesByExecutor.put(executor, batch);
      batches.add(batch);
    }
    batch.add(receiver, index, response);
  }

  public void flush() {
    List<Batch> ready = batches;
    batches = new ArrayList<>();
    for (Batch batch : ready) {
      batchesByExecutor.remove(batch.executor);
      if (account != null) {
        batch.reservation = account.createReservation();
        batch.reservation.resize(batch.heapBytes);
      }
    }
    ready.forEach(batch -> batch.dispatch(callbacks));
  }
}
