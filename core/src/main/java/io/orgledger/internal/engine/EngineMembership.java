package io.orgledger.internal.engine;

import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;

/**
 * The process's membership as one engine sees it. Membership passes messages between primary logs,
 * so this class adds the indexes of both engines. Confined to the primary engine's thread.
 */
final class EngineMembership implements Membership {
  private final Membership process;
  private final int engineIndex;
  private final Runnable onJoined;

  /** {@code onJoined} runs, possibly repeatedly, once this engine's keys have arrived. */
  EngineMembership(Membership process, int engineIndex, Runnable onJoined) {
    this.process = process;
    this.engineIndex = engineIndex;
    this.onJoined = onJoined;
  }

  /** Returns {@code message} with its engine indexes. Any thread. */
  static OwnershipMessage addEngineIndexes(
      OwnershipMessage message, int senderIndex, long targetLogId) {
    int targetIndex = LogIds.getEngineIndex(targetLogId);
    return message.getSenderEngineIndex() == senderIndex
            && message.getTargetEngineIndex() == targetIndex
        ? message
        : message.toBuilder()
            .setSenderEngineIndex(senderIndex)
            .setTargetEngineIndex(targetIndex)
            .build();
  }

  @Override
  public View getView() {
    return process.getView();
  }

  @Override
  public boolean isCutOff() {
    return process.isCutOff();
  }

  @Override
  public void send(long logId, OwnershipMessage message) {
    process.send(LogIds.getPrimaryId(logId), addEngineIndexes(message, engineIndex, logId));
  }

  @Override
  public void reportUnresponsive(long logId) {
    process.reportUnresponsive(logId);
  }

  @Override
  public boolean isSuspected(long logId) {
    return process.isSuspected(logId);
  }

  @Override
  public void reportSealed(long logId) {
    process.reportSealed(logId);
  }

  @Override
  public void reportRetired(long logId) {
    process.reportRetired(logId);
  }

  @Override
  public void countHeldRequest(long keyHash) {
    process.countHeldRequest(keyHash);
  }

  @Override
  public void finishJoin() {
    onJoined.run();
  }
}
