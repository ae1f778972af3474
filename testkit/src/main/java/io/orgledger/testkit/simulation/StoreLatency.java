package io.orgledger.testkit.simulation;

import java.util.random.RandomGenerator;

/** The latency of store requests, including the time to transfer their bodies. */
public record StoreLatency(LatencyModel put, LatencyModel get, double smallPutNanosPerByte) {
  public static final StoreLatency S3_STANDARD =
      new StoreLatency(new LatencyModel(30, 100), new LatencyModel(18, 45), 150_000.0 / 1024);
  public static final StoreLatency S3_EXPRESS =
      new StoreLatency(new LatencyModel(6, 15), new LatencyModel(4, 8), 12.5);

  private static final int SMALL_PUT_BYTES = 256 * 1024;

  /** 80 MB/s. */
  private static final double TRANSFER_NANOS_PER_BYTE = 12.5;

  long samplePutNanos(RandomGenerator random, int sizeBytes) {
    int smallBytes = Math.min(sizeBytes, SMALL_PUT_BYTES);
    double transferNanos =
        smallBytes * smallPutNanosPerByte + (sizeBytes - smallBytes) * TRANSFER_NANOS_PER_BYTE;
    return put.sampleNanos(random) + (long) transferNanos;
  }

  static long getTransferNanos(int sizeBytes) {
    return (long) (sizeBytes * TRANSFER_NANOS_PER_BYTE);
  }
}
