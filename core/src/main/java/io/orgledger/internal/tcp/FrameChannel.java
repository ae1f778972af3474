package io.orgledger.internal.tcp;

import com.google.protobuf.MessageLite;

/** The sending side of a connection. Protocol thread only. */
public interface FrameChannel {
  /** Queues {@code message} until the end of this loop turn; false means that it was dropped. */
  boolean send(MessageLite message);

  /** Sends the queued messages now. */
  void flush();

  /** Returns the bytes of frames received so far, including those of an incomplete one. */
  default long getReceivedBytes() {
    return 0;
  }

  /** Closes without sending what is queued. The listener is notified after this call returns. */
  void close(String reason);
}
