package io.orgledger.internal.base;

/**
 * Supports loops that bring the states of a group of keys into the CPU cache before they are used.
 * A state is a chain of objects, so the cache misses of one key are serial, but in a short loop
 * over many keys the CPU overlaps them. Each loop reaches one object deeper than the one before,
 * since the CPU looks only a few hundred instructions ahead. Java has no prefetch instruction, so
 * these loops use ordinary loads. See journal/measurements/throughput.md.
 */
public final class CpuCache {
  /** Enough keys to overlap their misses, and few enough to stay in the L2 cache. */
  public static final int GROUP_SIZE = 64;

  @SuppressWarnings("UnusedVariable") // Never read, so threads may race on it.
  private static int sink;

  private CpuCache() {}

  /** Keeps the compiler from removing the loads that {@code value} depends on. */
  public static void consumeValue(int value) {
    sink = value;
  }
}
