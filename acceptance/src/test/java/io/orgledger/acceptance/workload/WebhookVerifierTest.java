package io.orgledger.acceptance.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WebhookVerifierTest {
  /** From {@code printf 'msg_1.1700000000.{}' | openssl dgst -sha256 -hmac secret -binary}. */
  private static final String SIGNATURE = "v1,A5oIrJxXPB/PkULSoVu0e4khvPiqpF9vljmhkSKg0FI=";

  private final WebhookVerifier verifier = new WebhookVerifier("whsec_c2VjcmV0");

  @Test
  void acceptsOneValidSignatureAmongSeveral() {
    assertThat(verifier.isSignatureValid("msg_1", "1700000000", "{}", "v1,AAAA " + SIGNATURE))
        .isTrue();
  }

  @Test
  void refusesChangedIdTimestampOrBody() {
    assertThat(verifier.isSignatureValid("msg_2", "1700000000", "{}", SIGNATURE)).isFalse();
    assertThat(verifier.isSignatureValid("msg_1", "1700000001", "{}", SIGNATURE)).isFalse();
    assertThat(verifier.isSignatureValid("msg_1", "1700000000", "[]", SIGNATURE)).isFalse();
  }
}
