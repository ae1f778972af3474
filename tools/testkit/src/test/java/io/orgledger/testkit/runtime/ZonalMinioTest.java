package io.orgledger.testkit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The refusal of MinIO without a proxy also applies to zonal buckets. */
@Timeout(60)
class ZonalMinioTest {
  private static final String PUT_RESULT = "result of a put to a zonal MinIO off loopback";
  private static final String SECRET_KEY = "secret";

  @Test
  void refusesPutWhileRegionalEndpointIsOnLoopback(@TempDir Path directory) throws Exception {
    try (var emulator =
            Emulator.start(new EmulatorOptions(directory, "ledger").setSecretKey(SECRET_KEY));
        var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> etag);
        var loop = new EventLoop(Throwable::printStackTrace, true)) {
      proxy.setServerName("MinIO");
      StoreLocation.Builder location =
          StoreLocation.newBuilder()
              .addUrl("s3://ledger/regional")
              .addEndpoint(emulator.getEndpoint().toString())
              // This name of 127.0.0.1 does not count as loopback.
              .addZonalEndpoint("http://[::ffff:127.0.0.1]:" + proxy.getEndpoint().getPort())
              .setRegion("us-east-1")
              .setCredentialsProvider(() -> AwsBasicCredentials.create("id", SECRET_KEY));
      List.of("ledger/zonal", "second", "third")
          .forEach(name -> location.addZonalUrl("s3://" + name));
      ObjectStore store = Bucket.open(loop, location.build(), new Metrics()).getStore();
      var result = new CompletableFuture<PutResult>();

      loop.execute(
          () ->
              store
                  .openZonalBucket(store.getZonalSet(), 0)
                  .put("slot", ByteString.EMPTY, PutCondition.IF_ABSENT, result::complete));

      assertThat(result.get()).as(PUT_RESULT).isNotInstanceOf(Accepted.class);
    }
  }
}
