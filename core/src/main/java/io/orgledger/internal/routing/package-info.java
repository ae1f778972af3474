/** Brings each request to the holder of its key, and answers it once. */
package io.orgledger.internal.routing;
