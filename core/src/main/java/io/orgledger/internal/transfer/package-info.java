/**
 * Moves keys between logs: takeovers, planned handoffs, custody and the recovery of sealed logs.
 */
package io.orgledger.internal.transfer;
