package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.LatencyModel;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Configures {@link S3Server}.
 *
 * @param secretKey null disables authentication
 */
public record ServerOptions(
    InetSocketAddress address,
    String bucket,
    @Nullable String secretKey,
    LatencyModel latencyModel,
    String statsPrefix,
    int threadCount) {}
