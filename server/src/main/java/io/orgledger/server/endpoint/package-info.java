/** The routes of the HTTP API. Each translates a request to an operation of the ledger. */
package io.orgledger.server.endpoint;
