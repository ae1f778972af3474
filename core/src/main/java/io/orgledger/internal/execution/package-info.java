/** Runs commands, queries and timers against a key's state, and deduplicates writes. */
package io.orgledger.internal.execution;
