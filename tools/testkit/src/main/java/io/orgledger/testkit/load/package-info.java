/**
 * The load generator: open-loop usage events and reads, retried with the same id, with their
 * latencies and the totals that the store must have afterwards.
 */
package io.orgledger.testkit.load;
