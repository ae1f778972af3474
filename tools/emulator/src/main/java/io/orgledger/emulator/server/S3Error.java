package io.orgledger.emulator.server;

/** The errors that the emulator returns, with the status and code that S3 uses for each. */
enum S3Error {
  BAD_DIGEST(400, "BadDigest"),
  CONTENT_SHA256_MISMATCH(400, "XAmzContentSHA256Mismatch"),
  EXPIRED_TOKEN(400, "ExpiredToken"),
  INCOMPLETE_BODY(400, "IncompleteBody"),
  INVALID_ARGUMENT(400, "InvalidArgument"),
  INVALID_REQUEST(400, "InvalidRequest"),
  INVALID_TOKEN(400, "InvalidToken"),
  INVALID_URI(400, "InvalidURI"),
  KEY_TOO_LONG(400, "KeyTooLongError"),
  MALFORMED_AUTHORIZATION(400, "AuthorizationHeaderMalformed"),
  MALFORMED_XML(400, "MalformedXML"),
  ACCESS_DENIED(403, "AccessDenied"),
  SIGNATURE_MISMATCH(403, "SignatureDoesNotMatch"),
  TIME_SKEWED(403, "RequestTimeTooSkewed"),
  NO_SUCH_BUCKET(404, "NoSuchBucket"),
  NO_SUCH_KEY(404, "NoSuchKey"),
  NO_SUCH_RESOURCE(404, "NoSuchResource"),
  CONFLICT(409, "ConditionalRequestConflict"),
  PRECONDITION_FAILED(412, "PreconditionFailed"),
  INVALID_RANGE(416, "InvalidRange"),
  INTERNAL_ERROR(500, "InternalError"),
  NOT_IMPLEMENTED(501, "NotImplemented"),
  SLOW_DOWN(503, "SlowDown"),
  DISK_FULL(507, "InsufficientStorage");

  final int status;
  final String code;

  S3Error(int status, String code) {
    this.status = status;
    this.code = code;
  }
}
