package io.orgledger.emulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** A blocking HTTP/1.1 connection with no retries, cheap enough to generate load. */
final class HttpConnection implements Closeable {
  static final String BUCKET = "test-bucket";
  private static final int TIMEOUT_MILLIS = 60_000;

  record Response(int status, Map<String, String> headers, byte[] body) {
    String getEtag() {
      return headers.get("etag");
    }

    String getText() {
      return new String(body, UTF_8);
    }
  }

  private final String host;
  private final Socket socket;
  private final InputStream input;
  private final OutputStream output;

  HttpConnection(URI endpoint) throws IOException {
    host = endpoint.getAuthority();
    socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    input = new BufferedInputStream(socket.getInputStream());
    output = new BufferedOutputStream(socket.getOutputStream(), 32 << 10);
  }

  Response putObject(String name, String text, String... headers) throws IOException {
    return putObject(name, text.getBytes(UTF_8), headers);
  }

  Response putObject(String name, byte[] body, String... headers) throws IOException {
    return execute("PUT", "/" + BUCKET + "/" + name, body, headers);
  }

  Response getObject(String name, String... headers) throws IOException {
    return execute("GET", "/" + BUCKET + "/" + name, new byte[0], headers);
  }

  Response deleteObject(String name, String... headers) throws IOException {
    return execute("DELETE", "/" + BUCKET + "/" + name, new byte[0], headers);
  }

  Response execute(String method, String uri, byte[] body, String... headers) throws IOException {
    sendRequest(method, uri, body, headers);
    return readResponse();
  }

  void sendRequest(String method, String uri, byte[] body, String... headers) throws IOException {
    StringBuilder text = new StringBuilder(method + " " + uri + " HTTP/1.1\r\n");
    text.append("Host: ").append(host).append("\r\nContent-Length: ").append(body.length);
    for (String header : headers) {
      text.append("\r\n").append(header);
    }
    output.write(text.append("\r\n\r\n").toString().getBytes(ISO_8859_1));
    output.write(body);
    output.flush();
  }

  Response readResponse() throws IOException {
    int status = Integer.parseInt(readLine(), 9, 12, 10);
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      int colon = line.indexOf(':');
      headers.put(line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 2));
    }
    byte[] body = new byte[Integer.parseInt(headers.getOrDefault("content-length", "0"))];
    if (input.readNBytes(body, 0, body.length) < body.length) {
      throw new EOFException("the connection closed inside a response body");
    }
    return new Response(status, headers, body);
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0) {
        throw new EOFException("the connection closed without a response");
      }
      line.append((char) value);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
