/** The Prometheus page of a replica. */
package io.orgledger.server.metrics;
