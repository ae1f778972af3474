package io.orgledger.emulator.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.orgledger.emulator.server.Authenticator.SignatureChain;
import io.orgledger.emulator.storage.BodyDigest;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** Removes the {@code aws-chunked} framing of a body, and verifies its checksums. */
final class PayloadDecoder {
  private record ChecksumHeader(AsciiString name, Function<ByteBuf, byte[]> algorithm) {
    ChecksumHeader(String name, Function<ByteBuf, byte[]> algorithm) {
      this(AsciiString.cached(name), algorithm);
    }
  }

  private static final List<ChecksumHeader> CHECKSUM_HEADERS =
      List.of(
          new ChecksumHeader(HttpHeaderNames.CONTENT_MD5, b -> BodyDigest.computeHash("MD5", b)),
          new ChecksumHeader("x-amz-checksum-crc32", b -> computeCrc(new CRC32(), b)),
          new ChecksumHeader("x-amz-checksum-crc32c", b -> computeCrc(new CRC32C(), b)),
          new ChecksumHeader("x-amz-checksum-sha1", b -> BodyDigest.computeHash("SHA-1", b)),
          new ChecksumHeader("x-amz-checksum-sha256", b -> BodyDigest.computeHash("SHA-256", b)));
  private static final String CHUNK_SIGNATURE = ";chunk-signature=";
  private static final int MAX_LINE_BYTES = 1024;
  private static final int MAX_TRAILER_COUNT = 16;

  private PayloadDecoder() {}

  /**
   * Returns the payload, which is valid while the request is retained.
   *
   * @param signatures null if the emulator does not authenticate
   */
  static ByteBuf decodePayload(S3Request request, @Nullable SignatureChain signatures) {
    HttpHeaders headers = request.http().headers();
    ByteBuf payload = request.http().content();
    String mode = headers.get(Authenticator.CONTENT_SHA256, "");
    if (mode.startsWith("STREAMING-")) {
      boolean isSigned = !mode.startsWith("STREAMING-UNSIGNED");
      try {
        payload = decodeChunks(payload.duplicate(), headers, isSigned ? signatures : null);
      } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
        throw new S3Exception(S3Error.INCOMPLETE_BODY, "The aws-chunked body is malformed");
      }
    }
    for (ChecksumHeader checksum : CHECKSUM_HEADERS) {
      String expected = headers.get(checksum.name());
      if (expected != null
          && !expected.equals(
              Base64.getEncoder().encodeToString(checksum.algorithm().apply(payload)))) {
        throw new S3Exception(S3Error.BAD_DIGEST, "The body does not match " + checksum.name());
      }
    }
    return payload;
  }

  static boolean hasChecksum(S3Request request) {
    return CHECKSUM_HEADERS.stream().anyMatch(header -> request.getHeader(header.name()) != null);
  }

  /** Adds the trailers to {@code headers}. */
  private static ByteBuf decodeChunks(
      ByteBuf input, HttpHeaders headers, @Nullable SignatureChain signatures) {
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[input.readableBytes()]).clear();
    int chunkBytes;
    do {
      String line = readLine(input);
      int signatureIndex = line.indexOf(CHUNK_SIGNATURE);
      chunkBytes =
          Integer.parseInt(line, 0, signatureIndex < 0 ? line.length() : signatureIndex, 16);
      ByteBuf chunk = input.readSlice(chunkBytes);
      if (signatures != null) {
        signatures.verifyChunk(chunk, line.substring(line.indexOf('=') + 1));
      }
      payload.writeBytes(chunk);
      if (chunkBytes > 0 && !readLine(input).isEmpty()) {
        throw new S3Exception(S3Error.INCOMPLETE_BODY, "A chunk exceeds its declared size");
      }
    } while (chunkBytes > 0);
    String declaredLength = headers.get("x-amz-decoded-content-length");
    if (declaredLength != null && Long.parseLong(declaredLength) != payload.readableBytes()) {
      throw new S3Exception(
          S3Error.INCOMPLETE_BODY,
          "x-amz-decoded-content-length is %s, but the body has %d bytes"
              .formatted(declaredLength, payload.readableBytes()));
    }
    readTrailers(input, headers, signatures);
    return payload;
  }

  private static void readTrailers(
      ByteBuf input, HttpHeaders headers, @Nullable SignatureChain signatures) {
    StringBuilder canonicalTrailer = new StringBuilder();
    String signature = "";
    for (int i = 0; i < MAX_TRAILER_COUNT && input.isReadable(); i++) {
      String[] field = readLine(input).split(":", 2);
      if (field[0].equals("x-amz-trailer-signature")) {
        signature = field[1].strip();
      } else if (field[0].startsWith("x-amz-checksum-")) {
        headers.set(field[0], field[1].strip());
        canonicalTrailer.append(field[0]).append(':').append(field[1].strip()).append('\n');
      }
    }
    if (signatures != null && !canonicalTrailer.isEmpty()) {
      signatures.verifyTrailer(canonicalTrailer.toString(), signature);
    }
  }

  private static String readLine(ByteBuf input) {
    int length = input.bytesBefore(Math.min(MAX_LINE_BYTES, input.readableBytes()), (byte) '\n');
    return new String(ByteBufUtil.getBytes(input.readSlice(length + 1)), 0, length, ISO_8859_1)
        .strip();
  }

  private static byte[] computeCrc(Checksum checksum, ByteBuf body) {
    return ByteBuffer.allocate(4).putInt(BodyDigest.computeChecksum(checksum, body)).array();
  }
}
