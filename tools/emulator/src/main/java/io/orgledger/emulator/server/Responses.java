package io.orgledger.emulator.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** Builds HTTP responses. Text has one {@code char} per UTF-8 byte, as object names do. */
final class Responses {
  static final String XML_NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
  // No response header contains text from a client.
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private Responses() {}

  static FullHttpResponse createResponse(int status, ByteBuf body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            body,
            HEADERS.newHeaders(),
            EmptyHttpHeaders.INSTANCE);
    if (status != 204 && status != 304) {
      response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    }
    return response;
  }

  static FullHttpResponse createEmptyResponse(int status) {
    return createResponse(status, Unpooled.EMPTY_BUFFER);
  }

  static FullHttpResponse createXmlResponse(int status, CharSequence xml) {
    String document = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + xml;
    FullHttpResponse response =
        createResponse(status, Unpooled.wrappedBuffer(document.getBytes(ISO_8859_1)));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML);
    return response;
  }

  static FullHttpResponse createErrorResponse(S3Exception exception) {
    StringBuilder xml = new StringBuilder("<Error>");
    appendError(xml, exception);
    return createXmlResponse(exception.error.status, xml.append("</Error>"));
  }

  static void appendError(StringBuilder xml, S3Exception exception) {
    appendElement(xml, "Code", exception.error.code);
    appendElement(xml, "Message", String.valueOf(exception.getMessage()));
  }

  static void appendElement(StringBuilder xml, String tag, String text) {
    xml.append('<').append(tag).append('>');
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      switch (character) {
        case '&' -> xml.append("&amp;");
        case '<' -> xml.append("&lt;");
        case '>' -> xml.append("&gt;");
        case '"' -> xml.append("&quot;");
        default -> {
          if (character < ' ') {
            xml.append("&#").append((int) character).append(';');
          } else {
            xml.append(character);
          }
        }
      }
    }
    xml.append("</").append(tag).append('>');
  }
}
