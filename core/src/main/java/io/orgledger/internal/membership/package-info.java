/** Gossip, views, failure detection and the seals of dead logs. */
package io.orgledger.internal.membership;
