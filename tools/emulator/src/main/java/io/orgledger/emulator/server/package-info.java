/** The HTTP server: the S3 protocol, authentication, simulated latency, faults and statistics. */
package io.orgledger.emulator.server;
