/**
 * The routing, batching and retries of the Java client. Not public API. It has no thread, socket or
 * clock of its own, so the simulator runs it too.
 */
package io.orgledger.client.internal;
