/** Time, invariants and metrics, which every other package of the protocol uses. */
package io.orgledger.internal.base;
