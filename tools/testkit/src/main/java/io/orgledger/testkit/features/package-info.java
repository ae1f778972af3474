/** Times single calls of the ledger's features, through the library, the Java client and HTTP. */
package io.orgledger.testkit.features;
