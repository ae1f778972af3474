/** The TCP transport for peers and Java clients. */
package io.orgledger.internal.tcp;
