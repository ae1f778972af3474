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
  private final Map<Long, KeyQueue> queuesByKeyHash = new HashMap<>();
  private final Queue<KeyQueue> queues = new ArrayDeque<>();
  private long heapBytes;
  private long startNanos;

  private static final class KeyQueue {
    final Queue<Call> calls = new ArrayDeque<>(1);
    long heapBytes;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getHeapBytes(long keyHash) {
    KeyQueue queue = queuesByKeyHash.get(keyHash);
    return queue == null ? 0 : queue.heapBytes;
  }

  /** Returns for how long there have been waiting calls without an interruption. */
  long getBacklogNanos(long nowNanos) {
    return isEmpty() ? 0 : nowNanos - startNanos;
  }

  void addCall(Call call, long nowNanos) {
    startNanos = isEmpty() ? nowNanos : startNanos;
    KeyQueue queue = queuesByKeyHash.computeIfAbsent(call.keyHash, unused -> new KeyQueue());
    if (queue.calls.isEmpty()) {
      queues.add(queue);
    }
    queue.calls.add(call);
    queue.heapBytes += call.getHeapBytes();
    call.queuedNanos = nowNanos;
    heapBytes += call.getHeapBytes();
  }

  Call removeCall() {
    KeyQueue queue = queues.remove();
    Call call = requireNonNull(queue.calls.poll());
    queue.heapBytes -= call.getHeapBytes();
    if (queue.calls.isEmpty()) {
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
