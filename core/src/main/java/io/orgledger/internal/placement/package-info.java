/** Members, views, and the placement of keys on them. Replicas and clients share these values. */
package io.orgledger.internal.placement;
