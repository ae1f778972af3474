package io.orgledger.testkit.bench;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.orgledger.testkit.load.ExpectedTotals;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Everything that one or more generator processes recorded, before verification.
 *
 * @param crashes describes each local process that exited by itself
 */
public record RunResult(
    long seed,
    MeasuredPeriod period,
    Measurements measurements,
    List<ExpectedTotals> expectedTotals,
    ResourceUsage usage,
    Timeline timeline,
    GcSummary gc,
    List<String> crashes) {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  public void writeFile(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }

  /** Returns this result with the part of its period from {@code offsetSeconds} on. */
  public RunResult selectPeriod(long offsetSeconds, long durationSeconds) {
    if (offsetSeconds < 0
        || durationSeconds < 1
        || durationSeconds > period.durationSeconds() - offsetSeconds) {
      throw new IllegalArgumentException(
          "%d s from second %d are not within the measured %d s"
              .formatted(durationSeconds, offsetSeconds, period.durationSeconds()));
    }
    var part =
        new MeasuredPeriod(
            period.startEpochSecond() + offsetSeconds,
            durationSeconds,
            period.warmUpSeconds() + offsetSeconds);
    return new RunResult(
        seed,
        part,
        measurements,
        expectedTotals,
        usage.copyWithout(ResourceUsage.Group.REPLICA),
        timeline,
        gc,
        crashes);
  }

  /** Merges the result files of a run, which must have each partition once. */
  public static RunResult mergeFiles(List<Path> files) throws IOException {
    RunResult merged = mergePartialFiles(files);
    merged.checkPartitions();
    return merged;
  }

  /** Merges the result files of some partitions of a run. */
  public static RunResult mergePartialFiles(List<Path> files) throws IOException {
    RunResult merged = readFile(files.get(0));
    for (Path file : files.subList(1, files.size())) {
      RunResult other = readFile(file);
      if (!other.period.equals(merged.period) || other.seed != merged.seed) {
        throw new IOException(
            file + " and " + files.get(0) + " differ in their measured period or seed");
      }
      merged.measurements.add(other.measurements);
      merged.expectedTotals.addAll(other.expectedTotals);
      merged.usage.add(other.usage);
    }
    return merged;
  }

  private static RunResult readFile(Path file) throws IOException {
    try {
      RunResult part = JSON.readValue(file.toFile(), RunResult.class);
      GeneratorReport.recordSeconds(part);
      return part;
    } catch (JacksonException e) {
      throw new IOException(file + " is not a bench result file: " + e.getOriginalMessage(), e);
    }
  }

  private void checkPartitions() throws IOException {
    List<KeySpace> actual =
        expectedTotals.stream().map(totals -> totals.keys().withSharedKeys(List.of())).toList();
    int keyCount = actual.get(0).keyCount();
    int partitionCount = actual.get(0).partitionCount();
    for (int index = 0; index < partitionCount; index++) {
      if (!actual.contains(new KeySpace(keyCount, index, partitionCount))) {
        throw new IOException("no result file has partition " + index + "/" + partitionCount);
      }
    }
    if (actual.size() != partitionCount) {
      throw new IOException("expected " + partitionCount + " result files, got " + actual.size());
    }
  }
}
