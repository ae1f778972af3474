package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StoreLocationTest {
  @Test
  void refusesPrefixThatLeavesTooLittleOfAnObjectName() {
    assertThatThrownBy(() -> StoreLocation.of("s3://billing/" + "é".repeat(128)))
        .hasMessageContaining("prefix of a store URL must have 1 to 255 bytes");
  }

  @Test
  void normalizesTheSlashesAroundAPrefix() {
    assertThat(StoreLocation.of("s3://ledger")).hasToString("s3://ledger/");
    assertThat(StoreLocation.of("s3://ledger//")).hasToString("s3://ledger/");
    assertThat(StoreLocation.of("s3://ledger/a/ü b")).hasToString("s3://ledger/a/ü b/");
    assertThat(StoreLocation.of("s3://ledger/a/b/\r\n")).hasToString("s3://ledger/a/b/");
  }

  @Test
  void disablesInstanceMetadataWhenAnEndpointIsSet() {
    StoreLocation.Builder builder = StoreLocation.newBuilder().addUrl("s3://ledger");
    assertThat(builder.build().isInstanceMetadataEnabled()).isTrue();
    assertThat(builder.build().isLoopback()).isFalse();
    assertThat(builder.addEndpoint("http://[::1]:9000/").build().isInstanceMetadataEnabled())
        .isFalse();
    assertThat(builder.build().isLoopback()).isTrue();
    assertThat(builder.addEndpoint("http://127.0.0.1.test").build().isLoopback()).isFalse();
  }

  @Test
  void refusesMalformedAndAmbiguousSettings() {
    StoreLocation.Builder builder =
        StoreLocation.newBuilder().addUrl("s3://one").addUrl("s3://two");
    assertThatThrownBy(() -> builder.addUrl("ledger/a")).hasMessageContaining("s3://BUCKET/PREFIX");
    assertThatThrownBy(() -> builder.setTrustedCertificates(Path.of("absent.pem")))
        .hasMessageContaining("readable file");
    assertThatThrownBy(() -> builder.addEndpoint("localhost:9000"))
        .hasMessageContaining("http://HOST");
    assertThatThrownBy(() -> builder.addEndpoint("http://id:password@host"))
        .hasMessageNotContaining("password");
    assertThatThrownBy(builder.addUrl("s3://one/")::build).hasMessageContaining("given twice");
    assertThatThrownBy(builder.addEndpoint("http://a").addEndpoint("http://b")::build)
        .hasMessageContaining("3 URLs and 2 endpoints");
  }
}
