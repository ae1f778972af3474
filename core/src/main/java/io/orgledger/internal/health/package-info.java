/** Decides whether this replica serves worse than a peer would. */
package io.orgledger.internal.health;
