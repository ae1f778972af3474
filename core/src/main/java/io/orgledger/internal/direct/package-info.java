/** Reads, lists and imports keys straight in the bucket, without a replica. */
package io.orgledger.internal.direct;
