package io.orgledger.internal.stream;

import io.orgledger.internal.proto.StreamMessage;
import java.util.function.Consumer;

/**
 * All that the engines and peers of a process send to its stream writers. No call returns a value,
 * every argument is immutable or a callback, and no caller relies on an effect inside its call. An
 * implementation may therefore queue the calls, in order, for another thread. It must run the
 * callbacks on the caller's thread. The writers answer through {@link StreamPeers}, also to the
 * sender of their own process.
 */
public interface StreamHostInbox {
  /** That of a secondary log, under which no stream is stored. */
  StreamHostInbox NONE =
      new StreamHostInbox() {
        @Override
        public void onLogOpened(long logId, Consumer<Runnable> confirmLogOpen) {}

        @Override
        public void onLogClosed(long logId) {}

        @Override
        public void purgeSegments(long logId, Runnable onPurged) {
          onPurged.run();
        }

        @Override
        public void onMessage(long senderLogId, StreamMessage message) {}
      };

  /** Returns whether {@code message} is for a writer, and not for a {@link StreamService}. */
  static boolean isRecipient(StreamMessage message) {
    return message.hasAttachRequest() || message.hasAppend() || message.hasCloseRequest();
  }

  /**
   * Stores new streams under {@code logId}.
   *
   * @param confirmLogOpen runs its argument if a new read of the root shows the log open
   */
  void onLogOpened(long logId, Consumer<Runnable> confirmLogOpen);

  /** Ends the streams of {@code logId}. */
  void onLogClosed(long logId);

  /** Runs {@code onPurged} once no stream of {@code logId} has a batch from before this call. */
  void purgeSegments(long logId, Runnable onPurged);

  void onMessage(long senderLogId, StreamMessage message);
}
