/** Measures a replica's load, and derives the weight and the hot keys that it advertises. */
package io.orgledger.internal.balance;
