/** Invoices: gapless numbers, billing of usage, and collection through a webhook. */
package io.orgledger.ledger.invoice;
