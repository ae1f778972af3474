package io.orgledger.emulator.server;

import io.netty.handler.ssl.SslContext;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.emulator.admin.Zone;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Configures {@link S3Server}.
 *
 * @param secretKey null disables authentication
 * @param tls null for plain HTTP only
 * @param zone null if no client is in another zone
 */
public record ServerOptions(
    InetSocketAddress address,
    String bucket,
    @Nullable String secretKey,
    @Nullable SslContext tls,
    LatencyModel latencyModel,
    ServiceLimits limits,
    @Nullable Zone zone,
    Duration sessionLifetime,
    String statsPrefix,
    int threadCount) {}
