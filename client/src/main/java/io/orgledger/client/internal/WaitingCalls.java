package io.orgledger.client.internal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The calls that wait for one link. Keys take turns, so the backlog of one delays another by one
 * call.
 */
final class WaitingCalls {
  private final Map<Long, Queue<Call>> queuesByKeyHash = new HashMap<>();
  private final Queue<Queue<Call>> queues = new ArrayDeque<>();
  private long heapBytes;
  private long startNanos;

  boolean isEmpty() {
    return queues.isEmpty();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  int countCalls(long keyHash) {
    Queue<Call> queue = queuesByKeyHash.get(keyHash);
    return queue == null ? 0 : queue.size();
  }

  /** Returns for how long there have been waiting calls without an interruption. */
  long getBacklogNanos(long nowNanos) {
    return isEmpty() ? 0 : nowNanos - startNanos;
  }

  void addCall(Call call, long nowNanos) {
    startNanos = isEmpty() ? nowNanos : startNanos;
    Queue<Call> queue =
        queuesByKeyHash.computeIfAbsent(call.keyHash, unused -> new ArrayDeque<>(1));
    if (queue.isEmpty()) {
      queues.add(queue);
    }
    queue.add(call);
    call.queuedNanos = nowNanos;
    heapBytes += call.getHeapBytes();
  }

  Call removeCall() {
    Queue<Call> queue = queues.remove();
    Call call = requireNonNull(queue.poll());
    if (queue.isEmpty()) {
      queuesByKeyHash.remove(call.keyHash);
    } else {
      queues.add(queue);
    }
    heapBytes -= call.getHeapBytes();
    return call;
  }

  List<Call> removeCalls() {
    List<Call> calls = new ArrayList<>();
    while (!isEmpty()) {
      calls.add(removeCall());
    }
    return calls;
  }
}
