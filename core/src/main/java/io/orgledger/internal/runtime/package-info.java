/** The production adapters: event loop, S3 store, and TCP transport for peers and clients. */
package io.orgledger.internal.runtime;
