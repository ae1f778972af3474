package io.orgledger.internal.s3;

import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * The result of CreateSession: temporary credentials for one directory bucket.
 *
 * @param lifetime from the response to the expiration, both by the store's clock
 */
record S3Session(AwsCredentials credentials, String token, Duration lifetime) {
  /** Omits the secrets. */
  @Override
  public String toString() {
    return "session of " + lifetime;
  }
}
