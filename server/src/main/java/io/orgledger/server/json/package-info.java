/** The JSON form of the ledger's requests and answers. */
package io.orgledger.server.json;
