package io.orgledger.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.WireBuffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The history's readers and merges stay within a budget of 64 MB, whatever their inputs expand to.
 */
@Tag("slow")
class ArchiveMemoryTest {
  private static final String KEY = ArchiveFixture.findKey(0, 0);

  /** Each expands to more than the heap of its JVM. */
  enum Workload {
    INGEST_OF_COMPRESSIBLE_SECTIONS,
    FEED_OF_COMPRESSIBLE_SECTIONS,
    FEEDS_OF_LARGE_RECORDS,
    SCANS_OF_LARGE_RECORDS
  }

  @ParameterizedTest
  @EnumSource
  void completesInSmallHeap(Workload workload) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ArchiveMemoryTest.class.getName(),
                workload.name())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) {
    var archive = new ArchiveFixture();
    switch (Workload.valueOf(arguments[0])) {
      case INGEST_OF_COMPRESSIBLE_SECTIONS -> {
        putCompressibleSections(archive, 1000);
        archive.ingestPartition(0);
        assertThat(archive.scanKey(KEY, 1)).containsOnly(2000);
      }
      case FEED_OF_COMPRESSIBLE_SECTIONS -> {
        putCompressibleSections(archive, 400);
        assertThat(archive.readFeeds(1)).containsOnly(800);
      }
      case FEEDS_OF_LARGE_RECORDS -> {
        putLargeRecords(archive, 1);
        assertThat(archive.readFeeds(3)).containsOnly(HistoryNames.PARTITION_COUNT);
      }
      case SCANS_OF_LARGE_RECORDS -> {
        byte[] input = new byte[4_000_000];
        new SplittableRandom(1).nextBytes(input);
        archive.putInterval(1, List.of(archive.createRecord(KEY, input)));
        assertThat(archive.scanKey(KEY, 24)).containsOnly(1);
      }
    }
  }

  @Test
  void copiesFewLargeRecordsToInboxAtATime() {
    var archive = new ArchiveFixture();
    putLargeRecords(archive, 2);

    assertThat(archive.shipPartitions()).isBetween(1, 2);
  }

  @Test
  void readsLargeSectionsInRanges() {
    var archive = new ArchiveFixture();
    var random = new SplittableRandom(1);
    int logCount = 3;
    int recordCount = 100;
    for (int logId = 1; logId <= logCount; logId++) {
      List<WireBuffer> records = new ArrayList<>();
      for (int index = 0; index < recordCount; index++) {
        byte[] input = new byte[random.nextInt(80_000, 128_000)];
        random.nextBytes(input);
        records.add(archive.createRecord(ArchiveFixture.findKey(0, index % 7), input));
      }
      archive.putInterval(logId, records);
    }
    for (int logId = 1; logId <= logCount; logId++) {
      archive.putInterval(logId, List.of());
    }

    assertThat(archive.readFeeds(1)).containsOnly(logCount * recordCount);
    archive.ingestPartition(0);

    assertThat(archive.readFeeds(1)).containsOnly(logCount * recordCount);
    assertThat(archive.maxBodyBytes).isLessThanOrEqualTo(HistorySettings.DEFAULT.stepBytes());
  }

  @Test
  void mergesRepeatedRecordsOfPartlyOpenBlocksOnce() {
    var archive = new ArchiveFixture();
    var random = new SplittableRandom(1);
    List<WireBuffer> records = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      records.add(
          archive.createRecord(
              ArchiveFixture.findKey(0, index % 7), new byte[1 << random.nextInt(17)]));
    }
    for (int logId = 1; logId <= 200; logId++) {
      archive.putInterval(logId, records.stream().filter(unused -> random.nextBoolean()).toList());
    }

    assertThat(archive.readFeeds(1)).containsOnly(records.size());
  }

  private static void putCompressibleSections(ArchiveFixture archive, int objectCount) {
    for (int index = 0; index < objectCount; index++) {
      archive.putInterval(
          1,
          List.of(
              archive.createRecord(KEY, new byte[64_000]),
              archive.createRecord(KEY, new byte[128_000])));
    }
  }

  private static void putLargeRecords(ArchiveFixture archive, int countPerPartition) {
    List<WireBuffer> references = new ArrayList<>();
    for (int index = 0; index < countPerPartition * HistoryNames.PARTITION_COUNT; index++) {
      references.add(
          archive.createRecord(
              ArchiveFixture.findKey(index % HistoryNames.PARTITION_COUNT, 0),
              new byte[6_000_000]));
    }
    archive.putInterval(1, references);
  }
}
