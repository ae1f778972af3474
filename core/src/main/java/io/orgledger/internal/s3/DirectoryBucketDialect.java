package io.orgledger.internal.s3;

import com.google.protobuf.ByteString;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.StoreDialect;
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
import io.vertx.core.MultiMap;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * The ways in which a directory bucket of S3 Express One Zone differs from a general purpose one.
 * Two differences reach the caller: listings are unsorted, and equal bodies get different ETags.
 */
final class DirectoryBucketDialect implements StoreDialect {
  private final S3Dialect common;
  private final S3Signer signer;
  private final SessionCache sessions;

  DirectoryBucketDialect(S3Dialect common, S3Signer signer) {
    this.common = common;
    this.signer = signer;
    sessions = new SessionCache(common.getBucketRequest(), signer);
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
  public String getHost() {
    return common.getHost();
  }

  @Override
  public boolean usesTls() {
    return common.usesTls();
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
  public Future<SdkHttpRequest> signRequest(
      SdkHttpRequest request, ByteString body, boolean isUrgent) {
    return sessions
        .getSession()
        .compose(session -> signer.signSessionRequest(session, request, body, isUrgent));
  }

  /** AWS documents no error code for a session that has ended, so any 403 renews it. */
  @Override
  public void checkReply(HttpReply reply) {
    if (reply.status() == 403) {
      sessions.renewEarly();
    } else if (S3Replies.isSessionRejected(reply)) {
      sessions.renewEarly();
      throw new FailureException(FailureKind.TRANSIENT, "the session has expired or is invalid");
    }
  }

  @Override
  public boolean closesConnection(int status, MultiMap headers) {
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
    SdkHttpRequest request =
        call.request().toBuilder()
            .removeHeader("Content-MD5")
            .putHeader("x-amz-checksum-crc32", Base64.getEncoder().encodeToString(checksum))
            .build();
    return new Call<>(request, call.body(), call.parser());
  }
}
