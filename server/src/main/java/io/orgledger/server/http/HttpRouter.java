package io.orgledger.server.http;

import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps a method and a path to a route. Paths are split before they are decoded and are never
 * normalized, so an identifier may contain slashes or be {@code ..}. A path without parameters
 * costs one hash lookup. Immutable once the server listens.
 */
public final class HttpRouter {
  /**
   * {@code handler} runs once the body has arrived: on the event loop, or on a worker if it is
   * large.
   */
  record Binding(String name, Route route, Consumer<Exchange> handler) {}

  private record Resource(
      String template, String[] segments, Map<String, Binding> bindingsByMethod) {}

  private final Map<String, Resource> literalResources = new HashMap<>();
  private final Map<String, Resource> templatedResources = new TreeMap<>();
  private final LabelCounts<Integer> statusCounts =
      new LabelCounts<>(List.of(200, 429, 500, 503, 504));

  private BooleanSupplier isWithdrawn = () -> false;
  private BooleanSupplier isOverloaded = () -> false;

  /**
   * While {@code isWithdrawn}, answers have the header with which Envoy fails an upstream's health
   * check at once. Other load balancers learn of it from their next request of {@code /readyz}.
   */
  public void setWithdrawalCheck(BooleanSupplier isWithdrawn) {
    this.isWithdrawn = isWithdrawn;
  }

  public Route addRoute(String method, String template, Consumer<Exchange> handler) {
    return addRoute(method, template, method.equals("GET") ? Access.READ : Access.WRITE, handler);
  }

  /** Adds a route. Each {@code {name}} segment of {@code template} matches one identifier. */
  public Route addRoute(String method, String template, Access access, Consumer<Exchange> handler) {
    Route route = new Route(access);
    (template.contains("{") ? templatedResources : literalResources)
        .computeIfAbsent(template, key -> new Resource(key, key.split("/", -1), new TreeMap<>()))
        .bindingsByMethod()
        .put(method, new Binding(method + " " + template, route, handler));
    return route;
  }

  /**
   * Makes the requests of the routes so far wait in an {@link AdmissionQueue} during an overload,
   * if their method and template start with {@code namePrefix}.
   */
  public void markAsQueued(String namePrefix) {
    getRoutes()
        .forEach(
            (name, route) -> {
              if (name.startsWith(namePrefix)) {
                route.markAsQueued();
              }
            });
  }

  public void setOverloadCheck(BooleanSupplier isOverloaded) {
    this.isOverloaded = isOverloaded;
  }

  boolean isOverloaded() {
    return isOverloaded.getAsBoolean();
  }

  /** Returns each route by its method and template, such as {@code GET /healthz}. */
  public Map<String, Route> getRoutes() {
    List<Resource> resources = new ArrayList<>(literalResources.values());
    resources.addAll(templatedResources.values());
    Map<String, Route> routes = new TreeMap<>();
    for (Resource resource : resources) {
      resource
          .bindingsByMethod()
          .forEach(
              (method, binding) -> routes.put(method + " " + resource.template(), binding.route()));
    }
    return routes;
  }

  /** Returns each route's latency, by the keys of {@link #getRoutes}. */
  public Map<String, LatencyHistogram> getLatencies() {
    Map<String, LatencyHistogram> latencies = new TreeMap<>();
    getRoutes().forEach((name, route) -> latencies.put(name, route.latency));
    return latencies;
  }

  /** Returns the answers by status, including those to requests without a route. */
  public LabelCounts<Integer> getStatusCounts() {
    return statusCounts;
  }

  boolean isProbePath(String path) {
    Resource resource = literalResources.get(path);
    return resource != null
        && resource.bindingsByMethod().values().stream()
            .allMatch(binding -> binding.route().isProbe());
  }

  /**
   * Finds the route of {@code exchange} and sets its path parameters. A path can match several
   * templates with different methods, so a literal segment hides no identifier.
   */
  Binding findRoute(Exchange exchange, String method, String path) {
    if (isWithdrawn.getAsBoolean()) {
      exchange.putHeader("x-envoy-immediate-health-check-fail", "true");
    }
    String routeMethod = method.equals("HEAD") ? "GET" : method;
    Resource resource = literalResources.get(path);
    if (resource == null) {
      resource = matchTemplate(exchange, routeMethod, path.split("/", -1));
    }
    if (resource == null) {
      throw new Problem(
          404,
          "not_found",
          "no resource has the path "
              + InvalidInputException.quoteText(path)
              + "; see /openapi.json");
    }
    Binding binding = resource.bindingsByMethod().get(routeMethod);
    if (binding == null) {
      Set<String> methods = new TreeSet<>(resource.bindingsByMethod().keySet());
      String[] segments = path.split("/", -1);
      templatedResources.values().stream()
          .filter(other -> matchesSegments(other.segments(), segments))
          .forEach(other -> methods.addAll(other.bindingsByMethod().keySet()));
      exchange.putHeader("allow", String.join(", ", methods));
      throw new Problem(405, "method_not_allowed", resource.template() + " allows " + methods);
    }
    return binding;
  }

  /** Returns the first match that has {@code method}, or else the last match. */
  private @Nullable Resource matchTemplate(Exchange exchange, String method, String[] segments) {
    Resource match = null;
    for (Resource resource : templatedResources.values()) {
      if (matchesSegments(resource.segments(), segments)) {
        exchange.setPathParameters(decodeParameters(resource.segments(), segments));
        match = resource;
        if (resource.bindingsByMethod().containsKey(method)) {
          break;
        }
      }
    }
    return match;
  }

  private static boolean matchesSegments(String[] template, String[] segments) {
    boolean matches = template.length == segments.length;
    for (int index = 0; matches && index < template.length; index++) {
      matches = template[index].startsWith("{") || template[index].equals(segments[index]);
    }
    return matches;
  }

  private static Map<String, String> decodeParameters(String[] template, String[] segments) {
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < template.length; index++) {
      if (template[index].startsWith("{")) {
        String name = template[index].substring(1, template[index].length() - 1);
        String value = PercentEncoding.decodePathSegment(name, segments[index]);
        parameters.put(
            name,
            name.equals("org")
                ? Identifiers.checkOrg(name, value)
                : Identifiers.checkIdentifier(name, value));
      }
    }
    return parameters;
  }
}
