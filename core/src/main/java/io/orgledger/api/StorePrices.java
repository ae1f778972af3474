package io.orgledger.api;

/**
 * The list prices of S3 Standard and S3 Express One Zone, from which every reported store cost is
 * computed.
 */
public final class StorePrices {
  private StorePrices() {}

  /**
   * Returns the price of a million requests in dollars.
   *
   * @param method PUT, LIST, GET, HEAD or DELETE, as in the metric {@code store_requests_total}
   * @throws IllegalArgumentException if {@code method} is none of these
   */
  public static double getDollarsPerMillion(String method) {
    return selectPrice(method, 5, 0.4);
  }

  /** Like {@link #getDollarsPerMillion}, for a zonal bucket. */
  public static double getZonalDollarsPerMillion(String method) {
    return selectPrice(method, 1.13, 0.03);
  }

  /** Returns the dollars that a zonal bucket charges for the bytes of puts and of reads. */
  public static double getZonalTransferDollars(long uploadedBytes, long retrievedBytes) {
    return (0.0032 * uploadedBytes + 0.0006 * retrievedBytes) / (1L << 30);
  }

  private static double selectPrice(String method, double putPrice, double getPrice) {
    return switch (method) {
      case "PUT", "LIST" -> putPrice;
      case "GET", "HEAD" -> getPrice;
      case "DELETE" -> 0;
      default ->
          throw new IllegalArgumentException(
              "method must be PUT, LIST, GET, HEAD or DELETE, got " + method);
    };
  }
}
