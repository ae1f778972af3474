package io.orgledger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A client that sends any bytes, and reads only when it is told to. */
final class RawConnection implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");

  private final Socket socket = new Socket();

  RawConnection(LedgerServer server) throws IOException {
    URI url = URI.create(server.getUrl());
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(20_000);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
  }

  /** Returns a request whose JSON {@code body} is written with single quotes. */
  static String formatRequest(String method, String path, String body) {
    return "%s %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, body.length(), body.replace('\'', '"'));
  }

  RawConnection sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return this;
  }

  RawConnection shutDownOutput() throws IOException {
    socket.shutdownOutput();
    return this;
  }

  boolean hasInput() throws IOException {
    return socket.getInputStream().available() > 0;
  }

  String readHead() throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the next byte after \"%s\"", head).isNotNegative();
      head.append((char) next);
    }
    return head.toString();
  }

  /** Returns the next answer's head and body. */
  String readAnswer() throws IOException {
    String head = readHead();
    Matcher length = CONTENT_LENGTH.matcher(head);
    assertThat(length.find()).as(head).isTrue();
    byte[] body = socket.getInputStream().readNBytes(Integer.parseInt(length.group(1)));
    return head + new String(body, UTF_8);
  }

  /** Blocks until the server closes the connection. */
  String readToEnd() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
