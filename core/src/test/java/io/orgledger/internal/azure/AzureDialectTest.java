package io.orgledger.internal.azure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replies that Azurite never gives. CI runs replicas against Azurite for the rest. */
class AzureDialectTest {
  private static final String DELETED = "202 Accepted\r\nx-ms-delete-type-permanent: true";

  private final StoreLocation location =
      StoreLocation.newBuilder().addUrl("azure://acct/ledger/é").setAzureAccountKey("a2V5").build();
  private final AzureDialect dialect =
      new AzureDialect(location, location.getShards().get(0), () -> 0);

  @Test
  void addressesTheAccountsOwnHost() {
    assertThat(dialect.buildGet(GetRequest.of("heads/a")).request().getUri())
        .hasToString("https://acct.blob.core.windows.net/ledger/%C3%A9/heads/a");
  }

  @ParameterizedTest
  @CsvSource({
    ",     409, BlobAlreadyExists,  Rejected",
    ",     412, ConditionNotMet,    Rejected",
    "etag, 412, ConditionNotMet,    Rejected",
    "etag, 404, BlobNotFound,       Rejected",
    "etag, 412, LeaseIdMissing,     Failed",
    ",     409, BlobArchived,       Failed",
    "etag, 404, ContainerNotFound,  Failed",
    "etag, 500, OperationTimedOut,  Failed",
    "etag, 200, none,               Failed"
  })
  void reportsRejectionOnlyForAFalseCondition(
      String etag, int status, String code, String expectedOutcome) {
    Object result =
        dialect
            .buildPut("a", ByteString.EMPTY, PutCondition.replacing(etag))
            .parser()
            .apply(createReply(status, "x-ms-error-code", code, ""));

    assertThat(result.getClass().getSimpleName()).isEqualTo(expectedOutcome);
  }

  @Test
  void reportsVersioning() {
    assertThat(
            AzureReplies.parsePutReply(
                PutCondition.NONE, createReply(201, "x-ms-version-id", "1", "")))
        .isEqualTo(new Accepted("\"0x1\"", /* isVersioned= */ true));
  }

  @Test
  void takesOnlyAMissingBlobForAbsent() {
    assertThat(AzureReplies.parseGetError(createReply(404, "x-ms-error-code", "BlobNotFound", "")))
        .isEqualTo(new Absent());
    assertThat(AzureReplies.parseGetError(createReply(404, "server", "proxy", "")))
        .isInstanceOf(Failed.class);
  }

  @Test
  void continuesAListingAfterAnEmptyPage() {
    String page = "<EnumerationResults><Blobs/><NextMarker>m</NextMarker></EnumerationResults>";

    assertThat(AzureReplies.parseListReply("", createReply(200, "a", "b", page)))
        .isEqualTo(new Listed(List.of(), "m"));
  }

  @Test
  void confirmsABatchOnlyIfEveryBlobIsGoneForGood() {
    assertThat(parseBatch(DELETED, "404 Not Found\r\nx-ms-error-code: BlobNotFound"))
        .isEqualTo(new Deleted());
    assertThat(parseBatch(DELETED)).isInstanceOf(Failed.class);
    assertThat(parseBatch(DELETED, "503 Busy\r\nx-ms-error-code: ServerBusy").toString())
        .contains("THROTTLED");
    assertThat(parseBatch(DELETED.replace("true", "false"), DELETED))
        .isEqualTo(new Deleted(Retention.RETAINED));
    String notFound = "404 Not Found\r\nx-ms-error-code: BlobNotFound";
    assertThat(parseBatch(notFound, notFound)).isEqualTo(new Deleted(Retention.UNKNOWN));
  }

  @Test
  void refusesShardsOfSeveralServices() {
    assertThatThrownBy(
            () -> StoreLocation.newBuilder().addUrl("azure://acct/one").addUrl("s3://two").build())
        .hasMessageContaining("one Azure account");
  }

  private static Object parseBatch(String... parts) {
    StringBuilder body = new StringBuilder();
    for (String part : parts) {
      body.append("--b\r\nContent-Type: application/http\r\n\r\nHTTP/1.1 " + part + "\r\n\r\n");
    }
    return AzureReplies.parseDeleteReply(2, createReply(202, "a", "b", body + "--b--"));
  }

  private static HttpReply createReply(int status, String header, String value, String body) {
    return new HttpReply(
        status,
        new DefaultHttpHeaders().add("ETag", "\"0x1\"").add(header, value),
        ByteString.copyFromUtf8(body));
  }
}
