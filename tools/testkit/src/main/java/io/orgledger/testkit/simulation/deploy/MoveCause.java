package io.orgledger.testkit.simulation.deploy;

/** Why a key has left its previous holder. */
public enum MoveCause {
  /** The holder was draining. */
  DRAIN,
  /** The holder was healthy, and placement preferred a joining replica. */
  JOIN,
  /** The holder was healthy, and placement preferred a joined replica, as after a weight change. */
  BALANCE,
  /** The holder's log was sealed. */
  FAILURE
}
