package io.orgledger.testkit.simulation;

/**
 * The CPU time of each kind of work on a machine of median speed with a warm JVM, including the
 * share of the kernel and the network stack.
 *
 * @param wakeUpNanos waking an idle core, which a backlog saves
 * @param taskNanos one task or timer of the event loop
 * @param packetNanos sending or receiving one message or frame, with its acknowledgements
 * @param connectionNanos opening or accepting one connection, with its handshake
 * @param requestNanos one request of a client, from decoding it to encoding its response
 * @param itemNanos sending or receiving one item of a peer message, such as a forward or an offer
 * @param storeRequestNanos one store request; half is due when it is sent, and half at its response
 */
public record CpuCosts(
    long wakeUpNanos,
    long taskNanos,
    long packetNanos,
    long connectionNanos,
    long requestNanos,
    long itemNanos,
    long storeRequestNanos) {

  static final CpuCosts NONE = new CpuCosts(0, 0, 0, 0, 0, 0, 0);

  /**
   * One core of the virtual machines of the reference scale; see
   * journal/decisions/testing/simulated-cpu.md.
   */
  public static final CpuCosts REFERENCE =
      new CpuCosts(200_000, 10_000, 180_000, 1_500_000, 150_000, 25_000, 1_000_000);
}
