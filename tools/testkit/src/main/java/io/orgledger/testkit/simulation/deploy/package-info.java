/**
 * A fleet under full load on machines with limited CPU, through deploys and failures. It measures
 * latency, and checks only that no write is lost or doubled.
 */
package io.orgledger.testkit.simulation.deploy;
