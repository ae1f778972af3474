package io.orgledger.emulator;

import io.orgledger.emulator.HttpConnection.Response;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.LatencyModel;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;

/**
 * Measures conditional puts against an emulator process, then kills it, times the restart and
 * verifies every object. Each connection runs a closed loop. tools/emulator/README.md lists the
 * properties.
 */
public final class PutBenchmark {
  private static final int CONNECTION_COUNT = Integer.getInteger("connections", 256);
  private static final int OBJECTS_PER_CONNECTION = Integer.getInteger("objectsPerConnection", 1);
  private static final int BODY_BYTES = Integer.getInteger("bodyBytes", 16 << 10);
  private static final int PRELOAD_COUNT = Integer.getInteger("preloadCount", 0);
  private static final int WARMUP_SECONDS = Integer.getInteger("warmupSeconds", 5);
  private static final int SECONDS = Integer.getInteger("seconds", 20);
  private static final String LATENCY_MODEL = System.getProperty("latency", "none");
  private static final List<String> JVM_OPTIONS =
      List.of(
          System.getProperty("jvmOptions", "-Dio.netty.leakDetection.level=disabled").split(" "));
  private static final int SEGMENT_BYTES = 64 << 20;

  private final Path dataDirectory;
  private final String[][] etags = new String[CONNECTION_COUNT][OBJECTS_PER_CONNECTION];
  private final LongAccumulator peakDiskBytes = new LongAccumulator(Math::max, 0);

  private PutBenchmark(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  public static void main(String[] arguments) throws Exception {
    Path dataDirectory = Files.createTempDirectory("emulator-benchmark");
    try {
      PutBenchmark benchmark = new PutBenchmark(dataDirectory);
      benchmark.measurePuts();
      benchmark.measureRestart();
    } finally {
      for (File file : TestSupport.listFiles(dataDirectory, "")) {
        Files.delete(file.toPath());
      }
      Files.delete(dataDirectory);
    }
  }

  private EmulatorProcess startEmulator() throws IOException {
    return EmulatorProcess.start(dataDirectory, SEGMENT_BYTES, false, JVM_OPTIONS);
  }

  private void measurePuts() throws Exception {
    try (EmulatorProcess emulator = startEmulator()) {
      TestSupport.runConcurrently(CONNECTION_COUNT, index -> preloadObjects(emulator, index));
      new AdminClient(emulator.endpoint()).setLatencyModel(LatencyModel.forName(LATENCY_MODEL));
      runLoad(emulator, WARMUP_SECONDS);
      Duration startCpuTime = emulator.getCpuTime();
      long startNanos = System.nanoTime();
      long[] latencyNanos = runLoad(emulator, SECONDS);
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      int count = latencyNanos.length;
      System.out.printf(
          "%.0f puts/s, p50 %.1f ms, p99 %.1f ms, emulator CPU %.1f us/put, peak disk %d MiB%n",
          count / elapsedSeconds,
          latencyNanos[count / 2] / 1e6,
          latencyNanos[(int) (count * 0.99)] / 1e6,
          emulator.getCpuTime().minus(startCpuTime).toNanos() / 1e3 / count,
          peakDiskBytes.get() >> 20);
    }
  }

  private static Void preloadObjects(EmulatorProcess emulator, int connectionIndex)
      throws IOException {
    try (HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      for (int i = connectionIndex; i < PRELOAD_COUNT; i += CONNECTION_COUNT) {
        String name = "heads/" + Integer.toHexString(i * 0x9e3779b9) + "-organization-" + i;
        checkStatus(connection.putObject(name, new byte[100], "If-None-Match: *"));
      }
    }
    return null;
  }

  /** Returns the latencies of all puts in ascending order. */
  private long[] runLoad(EmulatorProcess emulator, int seconds) throws Exception {
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    return TestSupport.runConcurrently(
            CONNECTION_COUNT, index -> runConnection(emulator, index, endNanos))
        .stream()
        .flatMapToLong(Arrays::stream)
        .sorted()
        .toArray();
  }

  private long[] runConnection(EmulatorProcess emulator, int connectionIndex, long endNanos)
      throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    byte[] body = TestSupport.createRandomBytes(random.nextLong(), BODY_BYTES);
    LongStream.Builder latencyNanos = LongStream.builder();
    try (HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      for (int count = 0; System.nanoTime() < endNanos; count++) {
        int objectIndex = random.nextInt(OBJECTS_PER_CONNECTION);
        String etag = etags[connectionIndex][objectIndex];
        ByteBuffer.wrap(body).putLong(random.nextLong());
        long startNanos = System.nanoTime();
        Response response =
            connection.putObject(
                getName(connectionIndex, objectIndex),
                body,
                etag == null ? "If-None-Match: *" : "If-Match: " + etag);
        latencyNanos.add(System.nanoTime() - startNanos);
        etags[connectionIndex][objectIndex] = checkStatus(response).getEtag();
        if (connectionIndex == 0 && count % 32 == 0) {
          peakDiskBytes.accumulate(TestSupport.getDirectoryBytes(dataDirectory));
        }
      }
    }
    return latencyNanos.build().toArray();
  }

  private void measureRestart() throws Exception {
    long startNanos = System.nanoTime();
    try (EmulatorProcess emulator = startEmulator();
        HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      double restartSeconds = (System.nanoTime() - startNanos) / 1e9;
      TestSupport.runConcurrently(CONNECTION_COUNT, index -> verifyObjects(emulator, index));
      int listCount = 200;
      String listUri = "/" + HttpConnection.BUCKET + "?list-type=2&max-keys=256&prefix=logs/";
      startNanos = System.nanoTime();
      for (int i = 0; i < listCount; i++) {
        checkStatus(connection.execute("GET", listUri, new byte[0]));
      }
      double listMillis = (System.nanoTime() - startNanos) / 1e6 / listCount;
      System.out.printf(
          "restart after SIGKILL %.2f s with %d objects; ETags verified; LIST page %.2f ms%n",
          restartSeconds,
          new AdminClient(emulator.endpoint()).getStats().objectCount(),
          listMillis);
    }
  }

  private Void verifyObjects(EmulatorProcess emulator, int connectionIndex) throws IOException {
    try (HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      for (int objectIndex = 0; objectIndex < OBJECTS_PER_CONNECTION; objectIndex++) {
        String etag = etags[connectionIndex][objectIndex];
        if (etag != null) {
          checkStatus(
              connection.getObject(getName(connectionIndex, objectIndex), "If-Match: " + etag));
        }
      }
    }
    return null;
  }

  private static String getName(int connectionIndex, int objectIndex) {
    return "logs/" + connectionIndex + "/" + objectIndex;
  }

  private static Response checkStatus(Response response) throws IOException {
    if (response.status() != 200) {
      throw new IOException("status " + response.status() + ": " + response.getText());
    }
    return response;
  }
}
