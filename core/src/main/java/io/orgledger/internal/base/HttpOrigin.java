package io.orgledger.internal.base;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server of an HTTP URL. {@code java.net.URI} has no host for a name with an underscore, such
 * as the names that Docker Compose generates.
 *
 * @param host a name or an address, with the brackets of IPv6
 * @param port -1 if the URL has none
 */
public record HttpOrigin(String host, int port) {
  private static final Pattern URL =
      Pattern.compile("https?://([\\w.-]+|\\[[^\\]]+])(?::(\\d{1,5})?)?(?:[/?#].*)?");

  /** Returns whether {@code url} is an http or https URL with a host and without credentials. */
  public static boolean isHttpUrl(String url) {
    return URL.matcher(url).matches();
  }

  /** Parses a {@code url} that {@link #isHttpUrl} accepts. */
  public static HttpOrigin parseUrl(String url) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("url must be http[s]://HOST[:PORT][/PATH]");
    }
    String port = matcher.group(2);
    return new HttpOrigin(matcher.group(1), port == null ? -1 : Integer.parseInt(port));
  }
}
