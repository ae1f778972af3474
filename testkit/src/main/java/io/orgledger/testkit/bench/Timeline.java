package io.orgledger.testkit.bench;

import java.util.ArrayList;
import java.util.List;

/** The faults of a run, and the times that replicas took to start and to drain during it. */
public record Timeline(List<Fault> faults, List<Long> startMillis, List<Long> drainMillis) {
  /** A fault, with epoch times. A kill ends when it starts. */
  public record Fault(String name, long startNanos, long endNanos) {}

  static Timeline createEmpty() {
    return new Timeline(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }
}
