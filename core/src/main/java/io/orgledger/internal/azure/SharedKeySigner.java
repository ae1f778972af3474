package io.orgledger.internal.azure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.orgledger.internal.http.OutgoingRequest;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Authorizes requests with an account's key. Not thread-safe. */
final class SharedKeySigner {
  private static final String ALGORITHM = "HmacSHA256";

  /** In the order of the signed text, where they follow Content-Length. */
  private static final List<String> STANDARD_HEADERS =
      List.of(
          "Content-MD5",
          "Content-Type",
          "Date",
          "If-Modified-Since",
          "If-Match",
          "If-None-Match",
          "If-Unmodified-Since",
          "Range");

  private final String account;
  private final LongSupplier wallMillis;
  private final Mac mac;

  SharedKeySigner(String account, byte[] key, LongSupplier wallMillis) {
    this.account = account;
    this.wallMillis = wallMillis;
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("JavaUtilDate") // Netty's formatter takes one.
  OutgoingRequest signRequest(OutgoingRequest request, int bodyBytes) {
    request.setHeader("x-ms-date", DateFormatter.format(new Date(wallMillis.getAsLong())));
    // The two empty lines are Content-Encoding and Content-Language.
    StringBuilder text = new StringBuilder(request.getMethod().name()).append("\n\n\n");
    text.append(bodyBytes == 0 ? "" : bodyBytes).append('\n');
    for (String name : STANDARD_HEADERS) {
      text.append(request.getHeaders().getOrDefault(name, "")).append('\n');
    }
    // The map of headers is sorted.
    request
        .getHeaders()
        .forEach(
            (name, value) -> {
              if (name.startsWith("x-ms-")) {
                text.append(name.toLowerCase(Locale.ROOT)).append(':').append(value).append('\n');
              }
            });
    text.append('/').append(account).append(request.getPath());
    request
        .getParameters()
        .forEach((name, value) -> text.append('\n').append(name).append(':').append(value));
    String signature =
        Base64.getEncoder().encodeToString(mac.doFinal(text.toString().getBytes(UTF_8)));
    return request.setHeader("Authorization", "SharedKey " + account + ":" + signature);
  }
}
