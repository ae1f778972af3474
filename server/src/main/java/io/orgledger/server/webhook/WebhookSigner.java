package io.orgledger.server.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes the {@code webhook-signature} header. Several secrets allow a rotation. */
final class WebhookSigner {
  private static final String ALGORITHM = "HmacSHA256";
  private static final String SECRET_PREFIX = "whsec_";
  private static final int MIN_SECRET_BYTES = 16;

  private final List<SecretKeySpec> keys;

  WebhookSigner(List<String> secrets) {
    if (secrets.isEmpty()) {
      throw newSecretError();
    }
    keys = secrets.stream().map(WebhookSigner::decodeSecret).toList();
  }

  String signMessage(String id, long timestampSeconds, byte[] body) {
    StringJoiner signatures = new StringJoiner(" ");
    for (SecretKeySpec key : keys) {
      try {
        Mac mac = Mac.getInstance(ALGORITHM);
        mac.init(key);
        mac.update((id + "." + timestampSeconds + ".").getBytes(UTF_8));
        signatures.add("v1," + Base64.getEncoder().encodeToString(mac.doFinal(body)));
      } catch (GeneralSecurityException e) {
        throw new AssertionError("every JVM has " + ALGORITHM, e);
      }
    }
    return signatures.toString();
  }

  private static SecretKeySpec decodeSecret(String secret) {
    String text = secret.strip();
    byte[] bytes;
    try {
      bytes =
          Base64.getDecoder()
              .decode(text.substring(text.startsWith(SECRET_PREFIX) ? SECRET_PREFIX.length() : 0));
    } catch (IllegalArgumentException notBase64) {
      // The cause is dropped because its message quotes the secret.
      throw newSecretError();
    }
    if (bytes.length < MIN_SECRET_BYTES) {
      throw newSecretError();
    }
    return new SecretKeySpec(bytes, ALGORITHM);
  }

  private static IllegalArgumentException newSecretError() {
    return new IllegalArgumentException(
        "--webhook-url needs a --webhook-secret of at least "
            + MIN_SECRET_BYTES
            + " bytes in base64, such as whsec_$(openssl rand -base64 32)");
  }
}
