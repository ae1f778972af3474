package io.orgledger.internal.azure;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.internal.http.HttpReply;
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
import io.orgledger.internal.store.ObjectStore.Retention;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets Azure's responses. A reply that is not a documented outcome is a failure. */
final class AzureReplies {
  private static final String NOT_FOUND = "BlobNotFound";

  /** One response inside that of a batch: its status, and its headers. */
  private static final Pattern PART =
      Pattern.compile("(?m)^HTTP/1\\.1 (\\d{3}).*\\r\\n((?:.+\\r\\n)*+)");

  private static final Pattern ERROR_CODE = Pattern.compile("(?im)^x-ms-error-code: *(\\w+)");
  private static final Pattern SOFT_DELETION =
      Pattern.compile("(?im)^x-ms-delete-type-permanent: *false");

  private AzureReplies() {}

  /** A missing container, or a proxy, also answers 404. */
  static GetResult parseGetError(HttpReply reply) {
    return hasError(reply, 404, NOT_FOUND) ? new Absent() : describeReply(reply);
  }

  static PutResult parsePutReply(PutCondition condition, HttpReply reply) {
    String etag = reply.getStrongEtag();
    if (reply.status() == 201 && etag != null) {
      return new Accepted(etag, reply.headers().contains("x-ms-version-id"));
    }
    // Status 412 also reports a lease, which says nothing about the condition.
    boolean isRejected =
        hasError(reply, 412, "ConditionNotMet")
            || (condition.ifAbsent() && hasError(reply, 409, "BlobAlreadyExists"))
            || (condition.ifMatch() != null && hasError(reply, 404, NOT_FOUND));
    return isRejected ? new Rejected() : describeReply(reply);
  }

  static ListResult parseListReply(String shardPrefix, HttpReply reply) {
    XmlDocument document = XmlDocument.parseDocument(reply.body());
    if (reply.status() != 200 || !document.rootName().equals("EnumerationResults")) {
      return describeReply(reply);
    }
    List<String> names =
        document.getTexts("Name").stream()
            .map(name -> name.substring(shardPrefix.length()))
            .toList();
    String marker = document.getText("NextMarker");
    return new Listed(names, marker.isEmpty() ? null : marker);
  }

  /** Only the first deletion of a blob shows whether soft delete keeps it. */
  static DeleteResult parseDeleteReply(int blobCount, HttpReply reply) {
    if (reply.status() != 202) {
      return describeReply(reply);
    }
    int deletedCount = 0;
    Retention retention = Retention.UNKNOWN;
    for (Matcher part = PART.matcher(reply.body().toStringUtf8()); part.find(); deletedCount++) {
      int status = Integer.parseInt(part.group(1));
      Matcher codeHeader = ERROR_CODE.matcher(part.group(2));
      String code = codeHeader.find() ? codeHeader.group(1) : "";
      if (SOFT_DELETION.matcher(part.group(2)).find()) {
        retention = Retention.RETAINED;
      } else if (status == 202 && retention == Retention.UNKNOWN) {
        retention = Retention.NONE;
      }
      if (status != 202 && !(status == 404 && code.equals(NOT_FOUND))) {
        return new Failed(
            HttpReply.classifyStatus(status), "status " + status + " " + code + " for a blob");
      }
    }
    return deletedCount == blobCount
        ? new Deleted(retention)
        : new Failed(
            FailureKind.TRANSIENT, deletedCount + " responses to " + blobCount + " deletions");
  }

  private static boolean hasError(HttpReply reply, int status, String code) {
    return reply.status() == status && code.equals(reply.headers().get("x-ms-error-code"));
  }

  private static Failed describeReply(HttpReply reply) {
    String code = requireNonNullElse(reply.headers().get("x-ms-error-code"), "");
    String message =
        XmlDocument.parseDocument(reply.body()).getText("Message").lines().findFirst().orElse("");
    return new Failed(
        HttpReply.classifyStatus(reply.status()),
        ("status " + reply.status() + " " + code + " " + message).strip());
  }
}
