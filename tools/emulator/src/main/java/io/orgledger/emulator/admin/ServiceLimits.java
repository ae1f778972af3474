package io.orgledger.emulator.admin;

/**
 * The limits of a store that works as designed. The emulator is one partition. 0 turns a limit off.
 *
 * @param writesPerSecond puts and deleted objects; requests above the rate get 503
 * @param readsPerSecond GET, HEAD and LIST requests, likewise
 * @param stragglerProbability the share of puts that start 1 s late
 * @param idleTimeoutMillis closes a connection that has had no request for this long
 * @param uploadBytesPerSecond the capacity of a link for which all put bodies queue
 */
public record ServiceLimits(
    int writesPerSecond,
    int readsPerSecond,
    double stragglerProbability,
    long idleTimeoutMillis,
    long uploadBytesPerSecond) {

  public static final ServiceLimits NONE = new ServiceLimits(0, 0, 0, 0, 0);
  public static final ServiceLimits S3 = new ServiceLimits(3_500, 5_500, 0.002, 5_000, 0);
  public static final long STRAGGLER_DELAY_MILLIS = 1_000;

  public ServiceLimits {
    if (Math.min(writesPerSecond, readsPerSecond) < 0
        || Math.min(idleTimeoutMillis, uploadBytesPerSecond) < 0
        || !(stragglerProbability >= 0 && stragglerProbability <= 1)) {
      throw new IllegalArgumentException(
          "limits must be >= 0, and straggler_probability must be at most 1");
    }
  }
}
