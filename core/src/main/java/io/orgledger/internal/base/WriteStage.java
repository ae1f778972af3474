package io.orgledger.internal.base;

import java.util.Locale;

/** Where a write spends its time. Peers exchange the ordinals, so new stages go to the end. */
public enum WriteStage {
  /** In the queues of a replica that the write enters or passes, until it is routed. */
  QUEUE,
  /** Attempts that got no result, as from a dead holder, and the delays between attempts. */
  RETRY,
  /** The round trips of the forwards that got the result, without the time in their receivers. */
  FORWARD,
  /** Until the key's release or takeover has ended. */
  KEY_WAIT,
  /** Until the key's state, pages and request ids are loaded, and the key has its turn. */
  LOAD,
  APPLY,
  /** Until the write's batch is built. */
  BATCH_WAIT,
  /** The batch's way to the stream writer, and that of its confirmation back. */
  STREAM_TRAVEL,
  /** At the stream writer, until the put of a segment with the batch starts. */
  SLOT_WAIT,
  /** From then until a segment with the batch is saved. */
  SEGMENT_PUT,
  /** From the building of a batch until the start of the root put that saves it. */
  FALLBACK_WAIT,
  ROOT_PUT,
  /** The put of a takeover's head that saves the write. */
  HEAD_PUT,
  /** From the saved batch to the response, which includes the wait of a large write for its run. */
  ANSWER;

  private final String label = name().toLowerCase(Locale.ROOT);

  public String getLabel() {
    return label;
  }
}
