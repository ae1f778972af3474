/** Production replicas and store readers in a simulated world, with every answer checked. */
package io.orgledger.testkit.simulation.cluster;
