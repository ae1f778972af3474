package io.orgledger.testkit.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The replicas' collections in the measured period.
 *
 * @param peakHeapMegabytes the most heap in use after a pause. Most pauses leave garbage in the old
 *     generation, so this is an upper bound of the live heap.
 */
public record GcSummary(long peakHeapMegabytes, double maxPauseMillis) {
  /** The JVM option that writes the lines that this class reads. */
  public static final String LOG_OPTION = "-Xlog:gc:stdout:timemillis";

  private static final Pattern PAUSE_LINE =
      Pattern.compile("\\[(\\d+)ms] GC\\(\\d+\\) Pause .* \\d+M->(\\d+)M\\(\\d+M\\) ([\\d.]+)ms");

  static GcSummary readLogs(List<ServerProcess> replicas, MeasuredPeriod period)
      throws IOException {
    long peakHeapMegabytes = 0;
    double maxPauseMillis = 0;
    for (Path file : replicas.stream().map(ServerProcess::getLogFile).distinct().toList()) {
      for (String line : Files.readAllLines(file, ISO_8859_1)) {
        Matcher pause = PAUSE_LINE.matcher(line);
        if (pause.matches() && period.containsSecond(Long.parseLong(pause.group(1)) / 1_000)) {
          peakHeapMegabytes = Math.max(peakHeapMegabytes, Long.parseLong(pause.group(2)));
          maxPauseMillis = Math.max(maxPauseMillis, Double.parseDouble(pause.group(3)));
        }
      }
    }
    return new GcSummary(peakHeapMegabytes, maxPauseMillis);
  }
}
