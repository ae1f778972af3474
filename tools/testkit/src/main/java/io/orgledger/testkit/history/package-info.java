/** The files that a chaos run writes and the checker reads: client histories and fault times. */
package io.orgledger.testkit.history;
