package io.orgledger.internal.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * The request line and the headers of one attempt. Its dialect adds to them in place, and both are
 * kept in the order in which they are signed.
 */
public final class OutgoingRequest {
  private final StoreEndpoint endpoint;
  private final HttpMethod method;
  private final String path;
  private final SortedMap<String, String> parameters = new TreeMap<>();
  private final SortedMap<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** {@code path} is percent-encoded. */
  public OutgoingRequest(StoreEndpoint endpoint, HttpMethod method, String path) {
    this.endpoint = endpoint;
    this.method = method;
    this.path = path;
    headers.put("Host", endpoint.getAuthority());
  }

  public HttpMethod getMethod() {
    return method;
  }

  public String getPath() {
    return path;
  }

  /** Returns the query parameters, without percent-encoding. */
  public SortedMap<String, String> getParameters() {
    return parameters;
  }

  public SortedMap<String, String> getHeaders() {
    return headers;
  }

  public OutgoingRequest setParameter(String name, String value) {
    parameters.put(name, value);
    return this;
  }

  public OutgoingRequest setHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /** Returns the query without its question mark, in the canonical form of SigV4. */
  public String encodeQuery() {
    StringJoiner query = new StringJoiner("&");
    parameters.forEach((name, value) -> query.add(name + "=" + SdkHttpUtils.urlEncode(value)));
    return query.toString();
  }

  public URI getUri() {
    return endpoint.getUri().resolve(encodeTarget());
  }

  /** Returns the text that precedes the body in HTTP/1.1. */
  String encodeHead() {
    StringBuilder head = new StringBuilder(1024);
    head.append(method.name()).append(' ').append(encodeTarget()).append(" HTTP/1.1\r\n");
    headers.forEach(
        (name, value) -> {
          if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
            throw new IllegalArgumentException("header " + name + " has a prohibited character");
          }
          head.append(name).append(": ").append(value).append("\r\n");
        });
    return head.append("\r\n").toString();
  }

  private String encodeTarget() {
    return parameters.isEmpty() ? path : path + "?" + encodeQuery();
  }
}
