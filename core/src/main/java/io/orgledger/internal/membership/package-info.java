/** Views, rendezvous hashing, failure detection, seals of dead logs, and peer messaging. */
package io.orgledger.internal.membership;
