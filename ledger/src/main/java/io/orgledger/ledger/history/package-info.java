/** Reads of the past, and restores, on the change history of the library. */
package io.orgledger.ledger.history;
