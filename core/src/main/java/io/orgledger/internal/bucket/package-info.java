/** Opens a cluster's buckets, and reads and upgrades its layout. */
package io.orgledger.internal.bucket;
