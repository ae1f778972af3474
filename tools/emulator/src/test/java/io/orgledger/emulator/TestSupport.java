package io.orgledger.emulator;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Helpers that the tests and the benchmark share. */
final class TestSupport {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  interface IndexedTask<T> {
    T run(int index) throws Exception;
  }

  private TestSupport() {}

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("timeout waiting until " + description);
      }
      Thread.sleep(5);
    }
  }

  /** Runs each task on its own thread, and returns the results in order. */
  static <T> List<T> runConcurrently(int taskCount, IndexedTask<T> task) throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(taskCount);
    try {
      List<Future<T>> futures = new ArrayList<>();
      for (int i = 0; i < taskCount; i++) {
        int index = i;
        futures.add(executor.submit(() -> task.run(index)));
      }
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  static byte[] createRandomBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static List<File> listFiles(Path directory, String suffix) {
    return Arrays.stream(directory.toFile().listFiles())
        .filter(file -> file.getName().endsWith(suffix))
        .sorted()
        .toList();
  }

  static long getDirectoryBytes(Path directory) {
    return listFiles(directory, "").stream().mapToLong(File::length).sum();
  }
}
