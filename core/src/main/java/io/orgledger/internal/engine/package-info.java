/** Assembles the deterministic protocol of one replica. */
package io.orgledger.internal.engine;
