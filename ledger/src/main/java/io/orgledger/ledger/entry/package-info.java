/** The application's own entries, and conditional transactions on them. */
package io.orgledger.ledger.entry;
