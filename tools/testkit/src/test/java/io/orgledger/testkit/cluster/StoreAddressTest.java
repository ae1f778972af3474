package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreAddressTest {
  @Test
  void flagsIncludeCertificatesAndAddressingStyle(@TempDir Path directory) throws IOException {
    Path certificates = Files.createFile(directory.resolve("ca.pem"));
    StoreLocation location =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger/test")
            .addEndpoint("https://store.test")
            .setTrustedCertificates(certificates)
            .setPathStyle(false)
            .build();

    assertThat(new StoreAddress(location, replicaName -> Map.of()).toFlags())
        .containsSequence("--store-ca", certificates.toString())
        .containsSequence("--path-style", "false");
  }
}
