/** Sends the ledger's webhooks to the operator's URL, signed as Standard Webhooks. */
package io.orgledger.server.webhook;
