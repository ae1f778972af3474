package io.orgledger.emulator.admin;

import java.util.Map;

/**
 * The final counts of the seconds {@code [startSecond, endSecond)}, in Unix time on the emulator's
 * clock. They include failed requests and exclude admin requests.
 *
 * @param startSecond the requested second, or a later one if the emulator has no counts of it
 * @param endSecond the current second, whose counts are not final
 * @param seconds idle seconds are absent
 */
public record RequestHistory(long startSecond, long endSecond, Map<Long, Counts> seconds) {
  /** The counts of one second. {@link Stats} defines the fields. */
  public record Counts(
      Map<String, Map<RequestType, Long>> requestsByDirectory, long bytesIn, long bytesOut) {}
}
