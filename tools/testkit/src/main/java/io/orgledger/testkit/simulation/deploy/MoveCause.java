package io.orgledger.testkit.simulation.deploy;

/** Why a key has left its previous holder. */
public enum MoveCause {
  /** The holder was draining. */
  DRAIN,
  /** The holder was healthy, and placement preferred another replica. */
  JOIN,
  /** The holder's log was sealed. */
  FAILURE
}
