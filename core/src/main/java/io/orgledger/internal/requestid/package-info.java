/** The request-id index of a key: its write buffer, lookups, runs and merges. */
package io.orgledger.internal.requestid;
