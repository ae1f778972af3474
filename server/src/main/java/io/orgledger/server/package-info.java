/** The HTTP server of a replica that runs the ledger. */
package io.orgledger.server;
