/** The peer transport as the protocol sees it. */
package io.orgledger.internal.network;
