package io.orgledger.internal.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.OutgoingRequest;
import io.orgledger.internal.http.StoreDialect;
import io.orgledger.internal.http.StoreEndpoint;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreCapabilities;
import io.vertx.core.Future;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a directory bucket of S3 Express One Zone differs from a general purpose one.
 * Two differences reach the caller: listings are unsorted, and equal bodies get different ETags.
 */
final class DirectoryBucketDialect implements StoreDialect {
  private static final String SERVICE = "s3express";

  private final S3Dialect common;
  private final SigV4Signer signer;
  private final SessionCache sessions;

  DirectoryBucketDialect(S3Dialect common, S3Credentials credentials) {
    this.common = common;
    signer = new SigV4Signer(credentials.getRegion(), SERVICE, common.signingClock::getMillis);
    // Without a mode, the session has the most privileges that the credentials allow.
    sessions =
        new SessionCache(
            getEndpoint(),
            () ->
                signer.signRequest(
                    getEndpoint().createRequest(HttpMethod.GET).setParameter("session", ""),
                    credentials.getCredentials()),
            common::checkReply);
  }

  @Override
  public void start(Transport transport) {
    sessions.start(transport);
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return common.getCapabilities();
  }

  @Override
  public StoreEndpoint getEndpoint() {
    return common.getEndpoint();
  }

  @Override
  public Call<GetResult> buildGet(GetRequest request) {
    return common.buildGet(request);
  }

  @Override
  public Call<PutResult> buildPut(String name, ByteString body, PutCondition condition) {
    return setChecksum(common.buildPut(name, body, condition));
  }

  /** A prefix must end in a slash, so a page of the directory may have no name with the prefix. */
  @Override
  public Call<ListResult> buildList(String prefix, @Nullable String continuationToken) {
    String directory = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    Call<ListResult> call = common.buildList(directory, continuationToken);
    return new Call<>(
        call.request(), call.body(), call.parser().andThen(result -> filterNames(result, prefix)));
  }

  @Override
  public Call<DeleteResult> buildDelete(List<String> names) {
    return setChecksum(common.buildDelete(names));
  }

  @Override
  public void addPayloadHash(OutgoingRequest request, ByteString body) {
    common.addPayloadHash(request, body);
  }

  /** The token has a header of its own, in place of that of other temporary credentials. */
  @Override
  public Future<OutgoingRequest> signRequest(OutgoingRequest request, int bodyBytes) {
    return sessions
        .getSession()
        .map(
            session ->
                signer.signRequest(
                    request.setHeader("x-amz-s3session-token", session.token()),
                    session.credentials()));
  }

  /** AWS documents no error code for a session that has ended, so any 403 renews it. */
  @Override
  public void checkReply(HttpReply reply) {
    common.checkReply(reply);
    if (reply.status() == 403) {
      sessions.renewEarly();
    } else if (S3Replies.isSessionRejected(reply)) {
      sessions.renewEarly();
      throw new FailureException(FailureKind.TRANSIENT, "the session has expired or is invalid");
    }
  }

  @Override
  public boolean closesConnection(int status, HttpHeaders headers) {
    return common.closesConnection(status, headers);
  }

  @Override
  public String toString() {
    return common.toString();
  }

  private static ListResult filterNames(ListResult result, String prefix) {
    return result instanceof Listed page
        ? new Listed(
            page.names().stream().filter(name -> name.startsWith(prefix)).toList(),
            page.continuationToken())
        : result;
  }

  /** Directory buckets do not support MD5. */
  private static <T> Call<T> setChecksum(Call<T> call) {
    CRC32 crc = new CRC32();
    call.body().asReadOnlyByteBufferList().forEach(crc::update);
    byte[] checksum = ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    call.request().getHeaders().remove("Content-MD5");
    call.request().setHeader("x-amz-checksum-crc32", Base64.getEncoder().encodeToString(checksum));
    return call;
  }
}
