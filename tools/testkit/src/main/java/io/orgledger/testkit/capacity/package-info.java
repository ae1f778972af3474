/** Predicts latency and store cost by running the production engine in simulated time. */
package io.orgledger.testkit.capacity;
