/**
 * Raises the feature level, and keeps replicas of earlier releases away from what they cannot read.
 * See journal/decisions/operations/feature-level.md.
 */
@NullMarked
package io.orgledger.internal.upgrade;

import org.jspecify.annotations.NullMarked;
