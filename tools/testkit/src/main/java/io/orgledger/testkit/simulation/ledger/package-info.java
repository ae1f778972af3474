/** Runs the ledger's own commands in a simulation, and records a history for the chaos checker. */
package io.orgledger.testkit.simulation.ledger;
