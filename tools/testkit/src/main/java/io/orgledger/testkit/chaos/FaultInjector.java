package io.orgledger.testkit.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.Random;

/** Injects one fault at a time, and repairs it. */
interface FaultInjector {
  /**
   * Returns after the repair, with a description of the targets.
   *
   * @param duration how long the fault lasts, unless its kind has a duration of its own
   */
  String injectFault(FaultKind kind, Duration duration, Random random)
      throws IOException, InterruptedException;
}
