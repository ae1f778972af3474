package io.orgledger.server.http;

import io.orgledger.ledger.value.InvalidInputException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Parses the query of a URL. */
final class QueryString {
  private QueryString() {}

  /** Returns the decoded values by name. A parameter without {@code =} has an empty value. */
  static Map<String, String> parseParameters(String query, Set<String> allowedNames) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = PercentEncoding.decodeQueryValue("the name of a query parameter", parts[0]);
      if (!allowedNames.contains(name)) {
        throw new InvalidInputException(
            "unknown query parameter "
                + InvalidInputException.quoteText(name)
                + "; expected one of "
                + allowedNames);
      }
      String value = parts.length == 1 ? "" : PercentEncoding.decodeQueryValue(name, parts[1]);
      if (parameters.put(name, value) != null) {
        throw new InvalidInputException("the parameter " + name + " must occur at most once");
      }
    }
    return parameters;
  }
}
