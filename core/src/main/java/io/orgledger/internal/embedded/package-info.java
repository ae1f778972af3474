/**
 * Runs the protocol inside an application: life cycle, the hops between application threads and the
 * protocol thread, and the choice of adapters.
 */
package io.orgledger.internal.embedded;
