/** HTTP plumbing with no knowledge of the ledger: bodies, routes, tokens, limits and errors. */
package io.orgledger.server.http;
