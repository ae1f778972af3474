package io.orgledger.emulator.storage;

import org.jspecify.annotations.Nullable;

/**
 * One accepted put or delete.
 *
 * @param sequence position in commit order, from 1
 * @param timeMillis the emulator's wall clock when the commit began
 * @param client the access key id of the request
 * @param name the object name as Unicode text
 * @param etag in double quotes; null for a delete
 * @param body null for a delete, and when the name does not match the audit body pattern
 */
public record AuditRecord(
    long sequence,
    long timeMillis,
    String client,
    String name,
    boolean isDelete,
    int sizeBytes,
    @Nullable String etag,
    byte @Nullable [] body) {}
