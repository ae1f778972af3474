/** Decimals, timestamps and identifiers: their syntax, their limits and their binary encoding. */
package io.orgledger.ledger.value;
