package io.orgledger.api;

/** The list prices of S3 Standard, from which every reported store cost is computed. */
public final class StorePrices {
  private StorePrices() {}

  /**
   * Returns the price of a million requests in dollars.
   *
   * @param method PUT, LIST, GET, HEAD or DELETE, as in the metric {@code store_requests_total}
   * @throws IllegalArgumentException if {@code method} is none of these
   */
  public static double getDollarsPerMillion(String method) {
    return switch (method) {
      case "PUT", "LIST" -> 5;
      case "GET", "HEAD" -> 0.4;
      case "DELETE" -> 0;
      default ->
          throw new IllegalArgumentException(
              "method must be PUT, LIST, GET, HEAD or DELETE, got " + method);
    };
  }
}
