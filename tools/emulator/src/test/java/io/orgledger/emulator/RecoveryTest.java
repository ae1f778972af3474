package io.orgledger.emulator;

import static io.orgledger.emulator.HttpConnection.BUCKET;
import static io.orgledger.emulator.TestSupport.createRandomBytes;
import static io.orgledger.emulator.TestSupport.listFiles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.orgledger.emulator.storage.AuditReader;
import io.orgledger.emulator.storage.AuditRecord;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on torn and damaged files, space reclamation, and the audit trail. */
@Tag("slow")
class RecoveryTest {
  private static final int SEGMENT_BYTES = 32 << 10;

  /** After a header and a name of one byte. */
  private static final int FIRST_BODY_OFFSET = 50;

  @TempDir Path dataDirectory;

  private interface Session {
    void run(HttpConnection connection) throws Exception;
  }

  private EmulatorOptions createOptions() {
    return new EmulatorOptions(dataDirectory, BUCKET)
        .setSegmentBytes(SEGMENT_BYTES)
        .setThreadCount(1);
  }

  private static void runSession(EmulatorOptions options, Session session) throws Exception {
    try (Emulator emulator = Emulator.start(options);
        HttpConnection connection = new HttpConnection(emulator.getEndpoint())) {
      session.run(connection);
    }
  }

  /** The last record has a 49-byte header, a 1-byte name and a 100-byte body. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 101, 149, 150, -1, -101, -150})
  void dropsTornTailFromDataAndAuditTrail(int lostBytes) throws Exception {
    EmulatorOptions options = createOptions().enableAudit(null);
    runSession(
        options,
        connection -> {
          connection.putObject("a", "first");
          connection.putObject("a", createRandomBytes(1, 100));
        });
    Path segment = listFiles(dataDirectory, ".segment").get(0).toPath();
    byte[] bytes = Files.readAllBytes(segment);
    byte[] truncated = Arrays.copyOf(bytes, bytes.length - Math.abs(lostBytes));
    // A negative count stands for a file that has its full size, but lacks its last blocks.
    Files.write(segment, lostBytes < 0 ? Arrays.copyOf(truncated, bytes.length) : truncated);

    runSession(
        options,
        connection -> {
          assertThat(connection.getObject("a").getText()).isEqualTo("first");
          connection.putObject("b", "second");
        });
    runSession(
        options, connection -> assertThat(connection.getObject("b").getText()).isEqualTo("second"));
    assertThat(readAuditTrail()).map(AuditRecord::name).containsExactly("a", "b");
  }

  @Test
  void rebuildsAuditTrailThatPowerLossDropped() throws Exception {
    EmulatorOptions options = createOptions().enableAudit(Pattern.compile("^heads/"));
    String authorization = "Authorization: AWS4-HMAC-SHA256 Credential=replica-1/scope";
    runSession(
        options,
        connection -> {
          connection.putObject("heads/%C3%A9", "head", authorization);
          connection.putObject("heads/%C3%A9", "rejected", "If-None-Match: *");
          connection.putObject("pages/1", "page");
          connection.deleteObject("pages/1", authorization);
          connection.deleteObject("absent");
          assertThat(readAuditTrail()).hasSize(3);
        });
    Files.write(listFiles(dataDirectory, ".audit").get(0).toPath(), new byte[60]);
    assertThatThrownBy(this::readAuditTrail).hasMessageContaining("corrupt");

    runSession(options, connection -> {});
    assertThat(readAuditTrail())
        .extracting(
            AuditRecord::sequence,
            AuditRecord::client,
            AuditRecord::name,
            AuditRecord::isDelete,
            AuditRecord::sizeBytes,
            AuditRecord::body)
        .containsExactly(
            tuple(1L, "replica-1", "heads/é", false, 4, "head".getBytes(UTF_8)),
            tuple(2L, "", "pages/1", false, 4, null),
            tuple(3L, "replica-1", "pages/1", true, 0, null));
  }

  @Test
  void reclaimsSpaceAndResurrectsNoDeletedObject() throws Exception {
    Map<String, byte[]> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(7);
    for (int restartIndex = 0; restartIndex < 4; restartIndex++) {
      runSession(
          createOptions(),
          connection -> {
            for (int i = 0; i < 400; i++) {
              // The small, rarely overwritten objects keep every segment from becoming empty.
              boolean isCold = i % 4 == 0;
              String name = "o" + (isCold ? random.nextInt(300) : random.nextInt(3));
              if (random.nextInt(5) == 0) {
                connection.deleteObject(name);
                expected.remove(name);
              } else {
                expected.put(name, createRandomBytes(random.nextLong(), isCold ? 100 : 4000));
                connection.putObject(name, expected.get(name));
              }
            }
            TestSupport.waitUntil(
                "1 MB of writes is compacted",
                () -> TestSupport.getDirectoryBytes(dataDirectory) < 10 * SEGMENT_BYTES);
          });
      runSession(
          createOptions(),
          connection -> {
            for (int i = 0; i < 300; i++) {
              HttpConnection.Response response = connection.getObject("o" + i);
              assertThat(response.status() == 404 ? null : response.body())
                  .isEqualTo(expected.get("o" + i));
            }
          });
    }
    assertThat(listFiles(dataDirectory, ".snapshot")).hasSize(1);
  }

  @Test
  void reportsDamagedBodyInsteadOfReturningIt() throws Exception {
    createIndexedSegment();
    flipLastBit(listFiles(dataDirectory, ".segment").get(0));
    runSession(
        createOptions(),
        connection -> assertThat(connection.getObject("a").status()).isEqualTo(500));
  }

  @Test
  void keepsPutsThatFollowDamagedBodyInNewestSegment() throws Exception {
    EmulatorOptions options = createOptions().enableAudit(Pattern.compile(".+"));
    runSession(
        options,
        connection -> {
          connection.putObject("a", "first");
          connection.putObject("b", "second");
        });
    flipBit(listFiles(dataDirectory, ".segment").get(0), FIRST_BODY_OFFSET);

    runSession(
        options,
        connection -> {
          assertThat(connection.getObject("b").getText()).isEqualTo("second");
          assertThat(connection.getObject("a").status()).isEqualTo(500);
        });
    assertThat(readAuditTrail()).map(AuditRecord::name).containsExactly("a", "b");
  }

  @Test
  void reportsDamagedBodyOfLastRecord() throws Exception {
    runSession(createOptions(), connection -> connection.putObject("a", "first"));
    flipBit(listFiles(dataDirectory, ".segment").get(0), FIRST_BODY_OFFSET);

    runSession(
        createOptions(),
        connection -> assertThat(connection.getObject("a").status()).isEqualTo(500));
  }

  /** The offsets are those of the checksum, the name length, the object size and the name. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 9, 49})
  void refusesToTruncatePutsThatFollowDamagedHeader(int offset) throws Exception {
    runSession(
        createOptions(),
        connection -> {
          connection.putObject("a", "first");
          connection.putObject("b", "second");
        });
    File segment = listFiles(dataDirectory, ".segment").get(0);
    long sizeBytes = segment.length();
    flipBit(segment, offset);

    assertThatThrownBy(() -> Emulator.start(createOptions()).close())
        .hasMessageContaining("invalid record at offset 0");
    assertThat(segment).hasSize(sizeBytes);
  }

  @Test
  void restartsWhenLastRecordIsCopyOfDamagedBody() throws Exception {
    runSession(
        createOptions(),
        connection -> {
          connection.putObject("a", "x");
          connection.putObject("garbage", new byte[8 * SEGMENT_BYTES]);
        });
    File damaged = listFiles(dataDirectory, ".segment").get(0);
    runSession(
        createOptions(),
        connection -> {
          flipBit(damaged, FIRST_BODY_OFFSET);
          connection.putObject("b", "value");
          connection.deleteObject("garbage");
          TestSupport.waitUntil("the damaged segment is compacted", () -> !damaged.exists());
        });

    runSession(
        createOptions(),
        connection -> {
          assertThat(connection.getObject("a").status()).isEqualTo(500);
          assertThat(connection.getObject("b").getText()).isEqualTo("value");
        });
  }

  @Test
  void refusesToStartWithDamagedIndexFile() throws Exception {
    createIndexedSegment();
    flipLastBit(listFiles(dataDirectory, ".index").get(0));
    assertThatThrownBy(() -> Emulator.start(createOptions())).hasMessageContaining("is corrupt");
  }

  @Test
  void refusesToStartWithMissingSegment() throws Exception {
    createIndexedSegment();
    Files.delete(listFiles(dataDirectory, ".segment").get(0).toPath());
    assertThatThrownBy(() -> Emulator.start(createOptions())).hasMessageContaining("is missing");
  }

  @Test
  void refusesDataDirectoryThatIsInUse() throws Exception {
    runSession(
        createOptions(),
        connection ->
            assertThatThrownBy(() -> Emulator.start(createOptions()))
                .hasMessageContaining("in use"));
  }

  private void createIndexedSegment() throws Exception {
    runSession(createOptions(), connection -> connection.putObject("a", "body"));
    runSession(createOptions(), connection -> {});
  }

  private static void flipLastBit(File file) throws IOException {
    flipBit(file, (int) file.length() - 1);
  }

  private static void flipBit(File file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file.toPath());
    bytes[offset] ^= 1;
    Files.write(file.toPath(), bytes);
  }

  private List<AuditRecord> readAuditTrail() throws IOException {
    List<AuditRecord> records = new ArrayList<>();
    AuditReader.readRecords(dataDirectory, records::add);
    return records;
  }
}
