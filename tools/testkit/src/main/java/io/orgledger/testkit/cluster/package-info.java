/** Emulators and replicas as child processes on loopback, and clients for their admin endpoints. */
package io.orgledger.testkit.cluster;
