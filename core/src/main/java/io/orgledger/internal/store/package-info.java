/** The object store as the protocol sees it: requests, scheduling, object names and framing. */
package io.orgledger.internal.store;
