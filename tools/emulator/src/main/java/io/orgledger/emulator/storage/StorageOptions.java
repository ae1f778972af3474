package io.orgledger.emulator.storage;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Configures {@link Storage}.
 *
 * @param auditBodyPattern found in the names whose bodies the audit trail keeps; null for none
 */
public record StorageOptions(
    Path dataDirectory,
    int segmentBytes,
    boolean auditEnabled,
    @Nullable Pattern auditBodyPattern) {}
