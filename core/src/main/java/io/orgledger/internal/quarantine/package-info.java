/**
 * Keeps an operation that has blocked or crashed one holder of a key from running on the next.
 *
 * <p>{@code InvocationGuard} shows the current run to the watchdog's thread, where {@code
 * InvocationCostSampler} adds up its time and allocations. {@code QuarantineObject} stores the
 * resulting entries, and each replica's {@code QuarantineTable} polls them.
 */
package io.orgledger.internal.quarantine;
