/**
 * Durable object storage: append-only segments with group commit, an in-memory index, compaction
 * and the audit trail.
 *
 * <p>Object names in this package have one {@code char} per UTF-8 byte, so that {@link
 * String#compareTo} gives the order of an S3 listing.
 */
package io.orgledger.emulator.storage;
