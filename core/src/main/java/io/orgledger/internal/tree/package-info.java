/** The sorted map of a key's entries: its write buffer, reads and rewrites. */
package io.orgledger.internal.tree;
