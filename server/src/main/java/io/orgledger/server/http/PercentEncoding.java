package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.ledger.value.InvalidInputException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes parts of a URL strictly: a replacement character would merge distinct identifiers. */
final class PercentEncoding {
  private PercentEncoding() {}

  /** Decodes a path segment, in which {@code +} stands for itself. */
  static String decodePathSegment(String field, String encoded) {
    return decodeQueryValue(field, encoded.replace("+", "%2B"));
  }

  static String decodeQueryValue(String field, String encoded) {
    try {
      // The request line arrives as ISO 8859-1, so this also recovers UTF-8 that was not escaped.
      byte[] bytes = URLDecoder.decode(encoded, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new InvalidInputException(field, "be percent-encoded UTF-8", encoded);
    }
  }
}
