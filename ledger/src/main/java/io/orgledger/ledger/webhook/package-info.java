/** Webhooks that wait in an organization's outbox, and what an operator can do with them. */
package io.orgledger.ledger.webhook;
