package io.orgledger.internal.runtime;

import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;

/**
 * Reads the server of an HTTP URL. {@link URI#getHost} is null for a name with an underscore, such
 * as the names that Docker Compose generates.
 */
public final class Urls {
  private Urls() {}

  /** Returns whether {@code uri} is an http or https URL with a host and without credentials. */
  public static boolean isHttpUrl(URI uri) {
    if (!("http".equals(uri.getScheme()) || "https".equals(uri.getScheme()))) {
      return false;
    }
    try {
      return !uri.toURL().getHost().isEmpty() && !hasCredentials(uri);
    } catch (MalformedURLException e) {
      return false;
    }
  }

  public static boolean hasCredentials(URI uri) {
    return uri.getRawAuthority() != null && uri.getRawAuthority().contains("@");
  }

  /** Converts a {@code uri} that {@link #isHttpUrl} accepts. */
  public static URL toUrl(URI uri) {
    try {
      return uri.toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException("uri is not an HTTP URL", e);
    }
  }
}
