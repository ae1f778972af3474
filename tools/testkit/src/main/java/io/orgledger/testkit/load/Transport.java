package io.orgledger.testkit.load;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;

/** One worker's interface to the cluster. Calls and answers are on the worker's thread. */
public interface Transport {
  /** Makes one attempt at a batch of writes, or at one read. Each operation gets one answer. */
  void send(List<Operation> operations);

  /** Called about once a millisecond during a phase. */
  default void poll(long nowNanos) {}

  /** Sends what {@link #send} has buffered. Called after the last send of each tick. */
  default void flush() {}

  /** Releases what the event loop does not own. Called on another thread, before that stops. */
  default void close() {}

  /** Creates each worker's transport. */
  interface Factory {
    Transport create(EventLoop eventLoop, String meter, BiConsumer<Operation, Answer> onAnswer);
  }
}
