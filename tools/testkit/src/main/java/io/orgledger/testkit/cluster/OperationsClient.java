package io.orgledger.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Blocking requests to the operations endpoints of a replica. */
public record OperationsClient(@Nullable String bearerToken) {
  public static final OperationsClient ANONYMOUS = new OperationsClient(null);

  private static final int TIMEOUT_MILLIS = 5_000;
  private static final Pattern COUNTER_NAME = Pattern.compile("\\w+_total[ {]");
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns the body of a 200 response, and throws on any other. */
  public String getText(URI server, String path) throws IOException {
    URI uri = server.resolve(path);
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    if (bearerToken != null) {
      connection.setRequestProperty("Authorization", "Bearer " + bearerToken);
    }
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new IOException("GET " + uri + " failed: " + e.getMessage(), e);
    }
  }

  /** Returns the peer addresses of the joined members in a replica's view, by name. */
  public Map<String, String> getJoinedMembers(URI replica) throws IOException {
    Map<String, String> addresses = new TreeMap<>();
    for (JsonNode member : JSON.readTree(getText(replica, "/v1/members")).path("members")) {
      if (member.path("state").asText().equals("joined")) {
        addresses.put(member.path("name").asText(), member.path("address").asText());
      }
    }
    return addresses;
  }

  /** Returns a replica's Prometheus counters by series, rounded to integers. */
  public Map<String, Long> getReplicaCounters(URI replica) throws IOException {
    Map<String, Long> counters = new TreeMap<>();
    for (String line : getText(replica, "/metrics").lines().toList()) {
      if (COUNTER_NAME.matcher(line).lookingAt()) {
        int separatorIndex = line.lastIndexOf(' ');
        counters.put(
            line.substring(0, separatorIndex),
            Math.round(Double.parseDouble(line.substring(separatorIndex + 1))));
      }
    }
    return counters;
  }
}
