package io.orgledger.testkit.simulation.deploy;

/** How the writes of a simulated fleet reach it, and which keys they address. */
public record Traffic(Entry entry, Keys keys) {
  public static final Traffic DEFAULT = new Traffic(Entry.CLIENT, Keys.UNIFORM);

  /** Where a write is sent. */
  public enum Entry {
    /** The Java client sends it to the key's owner, and may combine writes in a packet. */
    CLIENT,
    /** One HTTP request goes to a random ready replica, as through a load balancer. */
    HTTP,
    /** One HTTP request goes to the key's holder, as through a proxy that knows every holder. */
    HTTP_TO_HOLDER
  }

  /** The distribution of the writes over the keys. */
  public enum Keys {
    UNIFORM,
    /**
     * Exponent 0.99. The busiest keys get the shares that they have with 5,000 keys per replica.
     */
    ZIPF,
    /**
     * A sample of the Zipf keys of 400 replicas, with the busiest one. The sample of 100 replicas
     * has every fourth rank, and their rates in that fleet.
     */
    ZIPF_SAMPLE,
    /** All writes go to one key. */
    ONE
  }
}
