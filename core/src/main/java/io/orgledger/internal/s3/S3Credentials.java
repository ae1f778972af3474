package io.orgledger.internal.s3;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.vertx.core.internal.ContextInternal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.utils.Lazy;

/**
 * The region and the current credentials of a location. A worker thread renews the credentials,
 * since providers block. Thread-safe.
 */
public final class S3Credentials {
  /** The SDK's providers cache, and renew at least a minute before their credentials expire. */
  private static final long REFRESH_INTERVAL_MILLIS = 2_000;

  private final WarningLog warningLog = new WarningLog(S3Credentials.class);
  private final ContextInternal context;
  private final AwsCredentialsProvider provider;
  private final String region;
  private volatile AwsCredentials credentials;

  /** Resolves the region and the first credentials on the calling thread. */
  public S3Credentials(ContextInternal context, StoreLocation location) {
    this.context = context;
    AwsCredentialsProvider configuredProvider = location.getCredentialsProvider();
    provider = configuredProvider != null ? configuredProvider : createDefaultProvider(location);
    String configuredRegion = location.getRegion();
    try {
      region = configuredRegion != null ? configuredRegion : resolveRegion(location);
      credentials = provider.resolveCredentials();
    } catch (SdkException e) {
      throw Futures.newFailure(
          "no AWS region or credentials for "
              + location
              + "; set AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or another standard"
              + " AWS setting: "
              + e.getMessage());
    }
    scheduleRefresh();
  }

  public String getRegion() {
    return region;
  }

  AwsCredentials getCredentials() {
    return credentials;
  }

  private void scheduleRefresh() {
    context.setTimer(REFRESH_INTERVAL_MILLIS, timerId -> refreshCredentials());
  }

  private void refreshCredentials() {
    try {
      context
          .executeBlocking(provider::resolveCredentials, /* ordered= */ false)
          .onSuccess(renewed -> credentials = renewed)
          .onFailure(e -> warningLog.logWarning("cannot renew AWS credentials: {}", e.toString()))
          .onComplete(result -> scheduleRefresh());
    } catch (RejectedExecutionException closing) {
      // Vert.x stops its workers before its event loops, so the timer can fire in between.
    }
  }

  /**
   * Returns the SDK's default chain, whose last step can be left out and whose steps load lazily.
   */
  private static AwsCredentialsProvider createDefaultProvider(StoreLocation location) {
    var chain =
        AwsCredentialsProviderChain.builder()
            .addCredentialsProvider(SystemPropertyCredentialsProvider.create())
            .addCredentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .addCredentialsProvider(
                new LazyProvider(() -> WebIdentityTokenFileCredentialsProvider.create()))
            .addCredentialsProvider(new LazyProvider(S3Credentials::createProfileProvider))
            .addCredentialsProvider(new LazyProvider(() -> ContainerCredentialsProvider.create()));
    if (location.isInstanceMetadataEnabled()) {
      chain.addCredentialsProvider(
          new LazyProvider(() -> InstanceProfileCredentialsProvider.create()));
    }
    return chain.build();
  }

  /** Without a supplier the file is read once, and its temporary credentials would expire. */
  private static AwsCredentialsProvider createProfileProvider() {
    return ProfileCredentialsProvider.builder()
        .profileFile(ProfileFileSupplier.defaultSupplier())
        .build();
  }

  private static String resolveRegion(StoreLocation location) {
    List<AwsRegionProvider> providers = new ArrayList<>();
    providers.add(new SystemSettingsRegionProvider());
    providers.add(() -> new AwsProfileRegionProvider().getRegion());
    if (location.isInstanceMetadataEnabled()) {
      providers.add(() -> new InstanceProfileRegionProvider().getRegion());
    }
    if (location.getShards().get(0).endpoint() != null) {
      providers.add(() -> Region.US_EAST_1);
    }
    return new AwsRegionProviderChain(providers.toArray(AwsRegionProvider[]::new)).getRegion().id();
  }

  /** Defers a provider's class loading until the chain reaches it. */
  private static final class LazyProvider implements AwsCredentialsProvider {
    private final Lazy<AwsCredentialsProvider> delegate;

    LazyProvider(Supplier<AwsCredentialsProvider> factory) {
      delegate = new Lazy<>(factory);
    }

    @Override
    public AwsCredentials resolveCredentials() {
      return delegate.getValue().resolveCredentials();
    }

    @Override
    public String toString() {
      return delegate.hasValue() ? delegate.getValue().toString() : "unused provider";
    }
  }
}
