package io.orgledger.backup;

import java.io.IOException;

/** Shows an export whether an outbox has moved anything between keys while they were read. */
@FunctionalInterface
public interface DeliveryObserver {
  /**
   * Returns a number that changes with every attempt and every saved answer of an internal outbox,
   * and is 0 before the first. Blocks.
   *
   * @throws IOException if {@code requiresAllKeys} and a key cannot be read
   */
  long readDigest(boolean requiresAllKeys) throws IOException, InterruptedException;
}
