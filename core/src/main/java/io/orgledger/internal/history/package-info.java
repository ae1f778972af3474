/**
 * Change records and their archive (safety rules 45 to 52). See docs/history.md and
 * journal/decisions/state/change-history.md.
 */
package io.orgledger.internal.history;
