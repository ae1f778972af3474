package io.orgledger.testkit.simulation.swarm;

/** The kinds of fault, of which each run enables a random subset. */
enum Fault {
  CRASH,
  POWER_LOSS,
  /** Most or all replicas die at once. */
  MASS_FAILURE,
  PAUSE,
  REPEATED_PAUSES,
  /** A replica gets a small fraction of its core. Has no effect unless work takes CPU time. */
  SLOWDOWN,
  /** The replica that next puts a head or a root dies or pauses before it sees the response. */
  STOP_AT_PUT,
  /** A client command or a timer blocks the protocol thread of each holder that runs it. */
  BLOCKING_COMMAND,
  /** Other work reserves up to twice the memory budget of a replica. */
  MEMORY_PRESSURE,
  DRAIN,
  JOIN,
  /** A second process starts with the name of one that still runs. */
  DUPLICATE_NAME,
  CLOCK_JUMP,
  /** A jump of days, beyond the deduplication windows. */
  LARGE_CLOCK_JUMP,
  /** A jump beyond the tolerance, within the maximum clock skew. */
  CLOCK_SKEW,
  /** The store's clock alone jumps, by seconds to months. */
  STORE_CLOCK_JUMP,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Each directed link is cut or not by itself, which includes bridges. */
  RANDOM_LINK_CUTS,
  /** One replica loses its peers and the store. */
  ISOLATION,
  MESSAGE_FAULTS,
  STORE_DISCONNECT,
  /** One shard fails or is slow for one replica, or for all. */
  SHARD_CUT,
  /** Every put of one replica's root, or of one head, is throttled, whoever sends it. */
  THROTTLED_OBJECT,
  /** The head of a key that has a creation marker is deleted from outside, and later restored. */
  DELETED_HEAD,
  STORE_OUTAGE,
  STORE_FAULTS,
  HELD_REQUEST,
  READER_PAUSE,
  FALSE_VIEW,
  /** Most views keep agreeing on a new placement, so keys move back and forth between live logs. */
  PLACEMENT_CHURN,
  FALSE_SEAL
}
