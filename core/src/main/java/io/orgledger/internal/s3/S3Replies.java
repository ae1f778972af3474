package io.orgledger.internal.s3;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.StoreDialect.FailureException;
import io.orgledger.internal.http.XmlDocument;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Rejected;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/**
 * Interprets S3 responses. A parser returns a failure for a reply that is not a documented outcome.
 */
final class S3Replies {
  private static final List<FailureKind> KEY_ERROR_ORDER =
      List.of(FailureKind.THROTTLED, FailureKind.TRANSIENT, FailureKind.PERMANENT);

  private static final Set<String> TOKEN_ERROR_CODES = Set.of("ExpiredToken", "InvalidToken");

  private S3Replies() {}

  static GetResult parseGetError(HttpReply reply) {
    return isNoSuchKey(reply) ? new Absent() : describeReply(reply);
  }

  static PutResult parsePutReply(PutCondition condition, HttpReply reply) {
    String etag = reply.getStrongEtag();
    if (reply.status() == 200 && etag != null) {
      // While versioning is suspended, the id is "null".
      String versionId = reply.headers().get("x-amz-version-id");
      return new Accepted(etag, versionId != null && !versionId.equals("null"));
    }
    boolean isRejected =
        reply.status() == 412 || (condition.ifMatch() != null && isNoSuchKey(reply));
    return isRejected ? new Rejected() : describeReply(reply);
  }

  static ListResult parseListReply(String shardPrefix, HttpReply reply) {
    XmlDocument document = XmlDocument.parseDocument(reply.body());
    boolean isComplete = document.getText("IsTruncated").equals("false");
    String token = document.getText("NextContinuationToken");
    if (reply.status() != 200
        || !document.rootName().equals("ListBucketResult")
        || (!isComplete && token.isEmpty())) {
      return describeReply(reply);
    }
    List<String> names =
        document.getTexts("Key").stream().map(key -> key.substring(shardPrefix.length())).toList();
    return new Listed(names, isComplete ? null : token);
  }

  /** DeleteObjects reports the failure of a key inside a response with status 200. */
  static DeleteResult parseDeleteReply(HttpReply reply) {
    XmlDocument document = XmlDocument.parseDocument(reply.body());
    if (reply.status() != 200 || !document.rootName().equals("DeleteResult")) {
      return describeReply(reply);
    }
    // While any key may succeed in a retry, the batch is retried.
    return document.getTexts("Code").stream()
        .filter(code -> !code.equals("NoSuchKey"))
        .min(Comparator.comparing(code -> KEY_ERROR_ORDER.indexOf(classifyKeyError(code))))
        .<DeleteResult>map(
            code -> new Failed(classifyKeyError(code), "status 200 with " + code + " for a key"))
        .orElseGet(Deleted::new);
  }

  /** Returns the session, or throws a {@link FailureException}. */
  static S3Session parseSessionReply(HttpReply reply) {
    XmlDocument document = XmlDocument.parseDocument(reply.body());
    String token = document.getText("SessionToken");
    Date responseDate =
        DateFormatter.parseHttpDate(
            requireNonNullElse(reply.headers().get(HttpHeaderNames.DATE), ""));
    if (reply.status() != 200 || token.isEmpty() || responseDate == null) {
      Failed failure = describeReply(reply);
      throw new FailureException(failure.kind(), "CreateSession got " + failure.reason());
    }
    return new S3Session(
        AwsBasicCredentials.create(
            document.getText("AccessKeyId"), document.getText("SecretAccessKey")),
        token,
        Duration.between(responseDate.toInstant(), Instant.parse(document.getText("Expiration"))));
  }

  static boolean isSessionRejected(HttpReply reply) {
    return reply.status() == 400
        && TOKEN_ERROR_CODES.contains(XmlDocument.parseDocument(reply.body()).getText("Code"));
  }

  /** Classifies an error that has no status of its own. */
  private static FailureKind classifyKeyError(String code) {
    return switch (code) {
      case "SlowDown", "SlowDownWrite", "ServiceUnavailable" -> FailureKind.THROTTLED;
      case "AccessDenied",
          "AccountProblem",
          "AllAccessDisabled",
          "InvalidAccessKeyId",
          "InvalidArgument",
          "InvalidRequest",
          "KeyTooLongError",
          "MethodNotAllowed",
          "NoSuchBucket",
          "NotImplemented" ->
          FailureKind.PERMANENT;
      default -> FailureKind.TRANSIENT;
    };
  }

  /**
   * A missing bucket, or a proxy, also answers 404, and neither shows that the object is absent.
   */
  private static boolean isNoSuchKey(HttpReply reply) {
    return reply.status() == 404
        && XmlDocument.parseDocument(reply.body()).getText("Code").equals("NoSuchKey");
  }

  private static Failed describeReply(HttpReply reply) {
    XmlDocument error = XmlDocument.parseDocument(reply.body());
    String code = error.getText("Code");
    String reason = "status " + reply.status() + " " + code + " " + error.getText("Message");
    FailureKind kind = classifyError(reply.status(), code);
    return new Failed(
        kind,
        reason.strip(),
        /* isFinal= */ kind == FailureKind.CONFLICT || code.equals("SlowDown"));
  }

  static FailureKind classifyError(int status, String code) {
    if (status == 409 && code.equals("ConditionalRequestConflict")) {
      return FailureKind.CONFLICT;
    }
    // S3 reports an upload that was too slow with status 400, and expects a retry.
    if (status == 400 && code.equals("RequestTimeout")) {
      return FailureKind.TRANSIENT;
    }
    return status == 400 && code.equals("EntityTooLarge")
        ? FailureKind.TOO_LARGE
        : HttpReply.classifyStatus(status);
  }
}
