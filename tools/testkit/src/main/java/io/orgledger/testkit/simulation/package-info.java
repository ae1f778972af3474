/**
 * A seeded discrete-event world with simulated clocks, network and object store. It knows nothing
 * of the protocol that runs in it.
 */
package io.orgledger.testkit.simulation;
