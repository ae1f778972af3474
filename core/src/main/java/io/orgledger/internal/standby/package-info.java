/**
 * Keeps a standby cluster current from its primary's change history, and promotes it (safety rules
 * 53 to 57). See docs/standby.md and journal/decisions/state/standby.md.
 */
package io.orgledger.internal.standby;
