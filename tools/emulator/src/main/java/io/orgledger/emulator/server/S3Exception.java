package io.orgledger.emulator.server;

/** Ends a request with an error response. It has no stack trace, since it is an expected result. */
final class S3Exception extends RuntimeException {
  private static final long serialVersionUID = 1;

  final S3Error error;

  S3Exception(S3Error error, String message) {
    super(message, null, false, false);
    this.error = error;
  }
}
