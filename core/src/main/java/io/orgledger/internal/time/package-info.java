/**
 * The time of commands and timers, and the cluster's clock, which decides when request ids expire.
 */
package io.orgledger.internal.time;
