package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ZonalCommandTest {
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("total", amount));

  @TempDir Path directory;
  private TestDeployment deployment;
  private final List<Emulator> zonalEmulators = new ArrayList<>();

  @BeforeEach
  void startStore() throws IOException {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stopStores() throws Exception {
    deployment.close();
    for (Emulator emulator : zonalEmulators) {
      emulator.close();
    }
  }

  @Test
  void findsRecordedBucketsWithoutFlagsAndDeclaresOneDestroyed() throws Exception {
    StoreLocation.Builder location =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger/test")
            .addEndpoint(deployment.emulator.getEndpoint().toString());
    for (String name : List.of("zone-a", "zone-b", "zone-c")) {
      Emulator emulator = Emulator.start(new EmulatorOptions(directory.resolve(name), name));
      zonalEmulators.add(emulator);
      location.addZonalUrl("s3://" + name + "/test");
      location.addZonalEndpoint(emulator.getEndpoint().toString());
    }
    try (Replica replica =
        Replica.newBuilder().setStore(location.build()).addCommand(ADD).build()) {
      replica.start();
      long version = 0;
      while (replica.getMetrics().join().getOrDefault("stream_segments_total", 0L) < 50) {
        version = replica.submit("acme", RequestId.random(), ADD, 1L).join().version();
      }
      AtomicBoolean isLoadRunning = new AtomicBoolean(true);
      // Writes to another key keep the log attached.
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (isLoadRunning.get()) {
                  replica.submit("other", RequestId.random(), ADD, 1L).join();
                }
              });

      JsonNode stored = expectJson(0, deployment.runCommand("get", "acme", "--entries"));
      JsonNode buckets =
          expectJson(
                  0,
                  deployment.runCommand(
                      "zonal", "--json", "--declare-destroyed", "s3://zone-b/test"))
              .get("buckets");
      CommandResult second =
          deployment.runCommand("zonal", "--declare-destroyed", "s3://zone-c/test/");

      isLoadRunning.set(false);
      load.join();
      assertThat(stored.get("version").asLong()).isEqualTo(version);
      assertThat(buckets.findValuesAsText("url"))
          .containsExactly("s3://zone-a/test/", "s3://zone-b/test/", "s3://zone-c/test/");
      assertThat(buckets.findValuesAsText("destroyed")).containsExactly("false", "true", "false");
      assertThat(buckets.findValuesAsText("attached_logs")).containsOnly("1");
      assertThat(second.exitCode()).isEqualTo(1);
      assertThat(second.err()).contains("may lose saved writes", "--accept-data-loss");
    }
    assertThat(deployment.runCommand("zonal", "--declare-destroyed", "s3://other").err())
        .contains("no replica has used a zonal bucket with the address s3://other");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "s3://one,s3://two | a quorum needs 3 zonal buckets, got 2 URLs",
        "s3://one,s3://two,s3://one | is given twice",
        "s3://one/a,s3://two,s3://one/b | two zonal URLs name the bucket one",
        "s3://one,s3://two,s3://ledger/test | is also the store",
        "s3://a--use1-az4--x-s3,s3://b--use1-az5--x-s3,s3://c--use1-az4--x-s3 | are in zone use1-az4"
      })
  void refusesBucketsThatAreNoQuorum(String urls, String expectedError) {
    CommandResult result = deployment.runCommand("zonal", "--zonal-store", urls);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.err()).contains(expectedError);
  }
}
