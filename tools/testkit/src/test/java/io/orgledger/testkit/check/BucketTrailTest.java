package io.orgledger.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.storage.AuditRecord;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketTrailTest {
  @TempDir Path directory;
  private final List<String> events = new ArrayList<>();

  @Test
  void mergesTrailsByTimeAcrossReplacedDirectories() throws Exception {
    putObject("first", "a");
    copyDirectory("first", "rolled-back");
    putObject("other", "b");
    putObject("first", "c");
    putObject("rolled-back", "d");
    putObject("other", "e");
    putObject("emptied", "f");

    try (var other = openTrail("other");
        var replaced = openTrail("first", "rolled-back", "emptied")) {
      BucketTrail.replayTrails(List.of(other, replaced));
    }

    assertThat(events)
        .containsExactly("a", "b", "c", "rollback", "restored a", "d", "emptied", "e", "f");
  }

  private BucketTrail openTrail(String... names) throws IOException {
    return new BucketTrail(
        Stream.of(names).map(directory::resolve).toList(),
        new BucketTrail.Listener() {
          @Override
          public void onRecord(AuditRecord record) {
            events.add(record.name());
          }

          @Override
          public void onDataReplaced(boolean isEmpty) {
            events.add(isEmpty ? "emptied" : "rollback");
          }

          @Override
          public void onRestoredRecord(AuditRecord record) {
            events.add("restored " + record.name());
          }
        });
  }

  private void putObject(String directoryName, String name) throws Exception {
    var options = new EmulatorOptions(directory.resolve(directoryName), "bucket");
    try (Emulator emulator = Emulator.start(options.enableAudit(null).setThreadCount(1))) {
      HttpRequest put =
          HttpRequest.newBuilder(emulator.getEndpoint().resolve("/bucket/" + name))
              .version(HttpClient.Version.HTTP_1_1)
              .PUT(HttpRequest.BodyPublishers.noBody())
              .build();
      HttpClient.newHttpClient().send(put, HttpResponse.BodyHandlers.discarding());
    }
    // The next put must have a later millisecond.
    Thread.sleep(2);
  }

  private void copyDirectory(String sourceName, String targetName) throws IOException {
    Path target = Files.createDirectory(directory.resolve(targetName));
    try (Stream<Path> files = Files.list(directory.resolve(sourceName))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }
}
