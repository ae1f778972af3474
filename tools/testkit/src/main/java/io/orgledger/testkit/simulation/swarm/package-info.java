/** Random runs in which each seed draws its own settings, workload and kinds of fault. */
package io.orgledger.testkit.simulation.swarm;
