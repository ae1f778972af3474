package io.orgledger.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.HttpConnection.Response;
import io.orgledger.emulator.storage.AuditReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends SIGKILL to a real process while writes, reads, compaction and snapshots are running. */
@Tag("slow")
class ProcessKillTest {
  private static final int WRITER_COUNT = 8;
  private static final int KILL_COUNT = Integer.getInteger("killCount", 3);
  private static final int WRITES_PER_KILL = 1500;
  private static final int COLD_OBJECT_INTERVAL = 10;
  private static final int SEGMENT_BYTES = 64 << 10;

  @TempDir Path dataDirectory;
  private final int[] acknowledgedVersions = new int[WRITER_COUNT];
  private final AtomicInteger remainingWriteCount = new AtomicInteger();

  @Test
  void keepsAcknowledgedWritesAndMatchingAuditTrail() throws Exception {
    for (int killIndex = 0; killIndex <= KILL_COUNT; killIndex++) {
      try (EmulatorProcess emulator =
          EmulatorProcess.start(
              dataDirectory, SEGMENT_BYTES, true, List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"))) {
        verifyObjects(emulator);
        verifyAuditTrail();
        if (killIndex < KILL_COUNT) {
          remainingWriteCount.set(WRITES_PER_KILL);
          TestSupport.runConcurrently(WRITER_COUNT, index -> writeUntilKilled(emulator, index));
          assertThat(remainingWriteCount.get()).isNotPositive();
        }
      }
    }
  }

  /** Returns the exception that the kill caused. */
  private IOException writeUntilKilled(EmulatorProcess emulator, int writerIndex) {
    try (HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      while (true) {
        int version = acknowledgedVersions[writerIndex] + 1;
        Response current = connection.getObject("hot/" + writerIndex);
        assertThat(getVersion(current)).isEqualTo(version - 1);
        if (version % COLD_OBJECT_INTERVAL == 0) {
          // These objects outlive their segments, so compaction has to relocate them.
          String name = "cold/" + writerIndex + "/" + version;
          assertThat(connection.putObject(name, name).status()).isEqualTo(200);
        }
        String condition = version == 1 ? "If-None-Match: *" : "If-Match: " + current.getEtag();
        Response response =
            connection.putObject("hot/" + writerIndex, createBody(version), condition);
        assertThat(response.status()).isEqualTo(200);
        acknowledgedVersions[writerIndex] = version;
        if (remainingWriteCount.decrementAndGet() == 0) {
          emulator.close();
        }
      }
    } catch (IOException e) {
      return e;
    }
  }

  private void verifyObjects(EmulatorProcess emulator) throws IOException {
    try (HttpConnection connection = new HttpConnection(emulator.endpoint())) {
      for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
        int version = getVersion(connection.getObject("hot/" + writerIndex));
        // The put that was in flight may have been committed.
        assertThat(version - acknowledgedVersions[writerIndex]).isBetween(0, 1);
        acknowledgedVersions[writerIndex] = version;
        for (int cold = COLD_OBJECT_INTERVAL; cold <= version; cold += COLD_OBJECT_INTERVAL) {
          String name = "cold/" + writerIndex + "/" + cold;
          assertThat(connection.getObject(name).getText()).isEqualTo(name);
        }
      }
    }
  }

  private void verifyAuditTrail() throws IOException {
    int[] auditedVersions = new int[WRITER_COUNT];
    AuditReader.readRecords(
        dataDirectory,
        record -> {
          if (record.name().startsWith("hot/")) {
            int writerIndex = Integer.parseInt(record.name().substring("hot/".length()));
            assertThat(record.body()).isEqualTo(createBody(++auditedVersions[writerIndex]));
          }
        });
    assertThat(auditedVersions).isEqualTo(acknowledgedVersions);
  }

  private static int getVersion(Response response) {
    if (response.status() == 404) {
      return 0;
    }
    int version = ByteBuffer.wrap(response.body()).getInt();
    assertThat(response.body()).isEqualTo(createBody(version));
    return version;
  }

  private static byte[] createBody(int version) {
    byte[] body = TestSupport.createRandomBytes(version, 100 + version * 997 % 4000);
    return ByteBuffer.wrap(body).putInt(version).array();
  }
}
