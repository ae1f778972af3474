package io.orgledger.testkit.simulation.deploy;

import java.util.EnumMap;
import java.util.Map;

/**
 * The writes that began in one phase of a run. They may end after it, so the figures are final only
 * once the load has stopped. Handoff writes are those of {@code orgledger bench}.
 */
public final class PhaseStatistics {
  private final Latencies allWrites = new Latencies();
  private final Latencies handoffWrites = new Latencies();
  private final Latencies bracketedWrites = new Latencies();
  private final Latencies faultWrites = new Latencies();
  private final Latencies otherKeyWrites = new Latencies();
  private final Map<MoveCause, Latencies> handoffWritesByCause = new EnumMap<>(MoveCause.class);
  private final Map<MoveCause, Latencies> bracketedWritesByCause = new EnumMap<>(MoveCause.class);
  private long failedWriteCount;

  public Latencies getAllWrites() {
    return allWrites;
  }

  /** Returns the writes that overlap the 2 s around the first answer at a key's new round. */
  public Latencies getHandoffWrites() {
    return handoffWrites;
  }

  public Latencies getHandoffWrites(MoveCause cause) {
    return handoffWritesByCause.computeIfAbsent(cause, unused -> new Latencies());
  }

  /** Returns the handoff writes of changes that two writes at most 1 s apart have bracketed. */
  public Latencies getBracketedWrites() {
    return bracketedWrites;
  }

  public Latencies getBracketedWrites(MoveCause cause) {
    return bracketedWritesByCause.computeIfAbsent(cause, unused -> new Latencies());
  }

  /** Returns the writes to the keys of failed replicas in the first second of the failure. */
  public Latencies getFaultWrites() {
    return faultWrites;
  }

  /** Returns the writes to all other keys in the first second of the failure. */
  public Latencies getOtherKeyWrites() {
    return otherKeyWrites;
  }

  public long getFailedWriteCount() {
    return failedWriteCount;
  }

  void countFailedWrite() {
    failedWriteCount++;
  }
}
