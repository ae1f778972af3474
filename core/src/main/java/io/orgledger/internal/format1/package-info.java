/**
 * Tells the ledger's entries and timers from the application's in what format 1 stored without
 * namespaces. Holders, store reads, imports and the migration all use these classes.
 */
@NullMarked
package io.orgledger.internal.format1;

import org.jspecify.annotations.NullMarked;
