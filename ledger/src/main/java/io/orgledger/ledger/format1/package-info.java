/** The checks of what earlier releases stored, for imports and the migration. */
package io.orgledger.ledger.format1;
