package io.orgledger.emulator.admin;

import java.util.Map;

/**
 * Counters since the emulator started. They include failed requests and exclude admin requests.
 *
 * @param bytesIn request body bytes
 * @param bytesOut response body bytes
 * @param requestsByDirectory by the first directory of the name, after the statistics prefix
 * @param requestsPerSecond by Unix time in seconds, for the last hour; idle seconds are absent
 * @param responsesByStatus by HTTP status code
 * @param liveBytes size of the current versions of all objects, with their record headers
 */
public record Stats(
    Map<RequestType, Long> requests,
    long bytesIn,
    long bytesOut,
    Map<String, Map<RequestType, Long>> requestsByDirectory,
    Map<Long, Long> requestsPerSecond,
    Map<Integer, Long> responsesByStatus,
    long objectCount,
    long liveBytes) {

  public long getRequestCount(RequestType type) {
    return requests.getOrDefault(type, 0L);
  }
}
