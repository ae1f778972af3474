package io.orgledger.internal.http;

import com.google.protobuf.ByteString;
import io.orgledger.internal.http.StoreDialect.Call;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.function.Function;

/** HTTP's own ranges and conditions, which all dialects share. */
public final class ObjectRequests {
  private ObjectRequests() {}

  /** {@code errorParser} gets each reply that is no success. */
  public static Call<GetResult> buildGet(
      GetRequest request,
      OutgoingRequest objectRequest,
      Function<HttpReply, GetResult> errorParser) {
    if (request.length() > 0) {
      long lastOffset = request.offset() + request.length() - 1;
      objectRequest.setHeader("Range", "bytes=" + request.offset() + "-" + lastOffset);
    }
    if (request.ifNoneMatch() != null) {
      objectRequest.setHeader("If-None-Match", request.ifNoneMatch());
    }
    return new Call<>(
        objectRequest, ByteString.EMPTY, reply -> parseReply(request, reply, errorParser));
  }

  /** Adds {@code condition} to {@code put}, and returns it. */
  public static OutgoingRequest setCondition(OutgoingRequest put, PutCondition condition) {
    if (condition.ifMatch() != null) {
      put.setHeader("If-Match", condition.ifMatch());
    } else if (condition.ifAbsent()) {
      put.setHeader("If-None-Match", "*");
    }
    return put;
  }

  private static GetResult parseReply(
      GetRequest request, HttpReply reply, Function<HttpReply, GetResult> errorParser) {
    // A server may answer 200 to a range that covers the whole object.
    boolean isWholeObjectExpected =
        request.length() == 0 || (request.offset() == 0 && reply.body().size() <= request.length());
    boolean hasExpectedBytes =
        reply.status() == 200
            ? isWholeObjectExpected
            : reply.status() == 206 && request.length() > 0;
    String etag = reply.getStrongEtag();
    if (hasExpectedBytes && etag != null) {
      return new Found(reply.body(), etag);
    }
    if (reply.status() == 416 && request.length() > 0) {
      // The range starts past the end. The caller reports the short read; a retry cannot help.
      return new Found(ByteString.EMPTY, "");
    }
    if (reply.status() == 304 && request.ifNoneMatch() != null) {
      return new NotModified();
    }
    return errorParser.apply(reply);
  }
}
