package io.orgledger.testkit.bench;

import java.util.ArrayList;
import java.util.List;

/** What happened to the replicas and their keys during a run. All times are epoch times. */
public record Timeline(List<Fault> faults, List<ReplicaEvent> events, List<KeyMove> moves) {
  /** The name of the only fault whose run retries no refused write. */
  static final String OVERLOAD = "overload";

  /** A fault. A kill ends when it starts. */
  public record Fault(String name, long startNanos, long endNanos) {}

  /** A step in the life of the replica process called {@code name}. */
  public record ReplicaEvent(long nanos, Kind kind, String name) {
    /** {@code TERM}, {@code KILL}, {@code STOP} and {@code CONT} are the signals. */
    public enum Kind {
      START,
      READY,
      TERM,
      KILL,
      STOP,
      CONT,
      EXIT
    }
  }

  boolean hasFault(String name) {
    return faults.stream().anyMatch(fault -> fault.name().equals(name));
  }

  static Timeline createEmpty() {
    return new Timeline(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }
}
