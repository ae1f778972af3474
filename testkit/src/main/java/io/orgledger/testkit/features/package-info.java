/** Times single calls of the ledger's features, through the Java client and through HTTP. */
package io.orgledger.testkit.features;
