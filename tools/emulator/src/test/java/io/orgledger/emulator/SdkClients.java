package io.orgledger.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3BaseClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Points the stock AWS SDK at an emulator. */
final class SdkClients {
  private SdkClients() {}

  static <B extends S3BaseClientBuilder<B, ?>> B configureBuilder(
      B builder, Emulator emulator, String secretKey) {
    return builder
        .endpointOverride(emulator.getEndpoint())
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create("sdk-client", secretKey)))
        .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  static void assertS3Error(int status, String code, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            S3Exception.class,
            exception -> {
              assertThat(exception.statusCode()).isEqualTo(status);
              assertThat(exception.awsErrorDetails().errorCode()).isEqualTo(code);
            });
  }
}
