/** Verifies every object of a bucket, beside running replicas or without any. */
package io.orgledger.internal.fsck;
