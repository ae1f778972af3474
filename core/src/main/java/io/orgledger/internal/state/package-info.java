/** A key's state, composed of the entry tree and the request-id index, and its checkpoints. */
package io.orgledger.internal.state;
