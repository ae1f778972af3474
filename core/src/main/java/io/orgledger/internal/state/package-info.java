/** A key's state: the paged sorted map, the request-id index, and the writes not yet in pages. */
package io.orgledger.internal.state;
