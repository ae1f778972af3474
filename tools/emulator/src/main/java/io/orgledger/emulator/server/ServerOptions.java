package io.orgledger.emulator.server;

import io.netty.handler.ssl.SslContext;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.ServiceLimits;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Configures {@link S3Server}.
 *
 * @param secretKey null disables authentication
 * @param tls null for plain HTTP only
 */
public record ServerOptions(
    InetSocketAddress address,
    String bucket,
    @Nullable String secretKey,
    @Nullable SslContext tls,
    LatencyModel latencyModel,
    ServiceLimits limits,
    String statsPrefix,
    int threadCount) {}
