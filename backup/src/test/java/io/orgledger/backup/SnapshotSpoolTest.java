package io.orgledger.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Entry;
import io.orgledger.api.OutboxEntry;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotSpoolTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void writesSameOutputIfLastPartIsSpilled(int entryCount) throws IOException {
    assertThat(exportEntries(entryCount, 0)).isEqualTo(exportEntries(entryCount, 1 << 20));
  }

  @ParameterizedTest
  @CsvSource({"1000,true", "1001,false"})
  void exportsEnqueueTimeAsFirstAttemptOnlyUpToLoss(long enqueueMillis, boolean hasFirstAttempt)
      throws IOException {
    var losses =
        LossEpochs.ofCluster(ClusterRecord.newBuilder().setLostAttemptsMillis(1000).build());
    Instant time = Instant.ofEpochMilli(enqueueMillis);
    var bytes = new ByteArrayOutputStream();
    try (var spool = new SnapshotSpool("acme", directory, new Semaphore(1 << 20), losses)) {
      spool.onStart(1, 1, /* paused= */ true, 0);
      spool.onOutboxEntry(new OutboxEntry("id", "webhooks", new byte[0], time, 0, null, time, ""));
      spool.onEnd();
      spool.writeLines(new ExportOutput(bytes, Manifest.EMPTY));
    }

    assertThat(bytes.toString(UTF_8).contains("\"first_attempt_ms\":" + enqueueMillis))
        .isEqualTo(hasFirstAttempt);
  }

  private byte[] exportEntries(int entryCount, int limitBytes) throws IOException {
    var queueBytes = new Semaphore(limitBytes);
    var bytes = new ByteArrayOutputStream();
    var output = new ExportOutput(bytes, Manifest.EMPTY);
    try (var spool = new SnapshotSpool("acme", directory, queueBytes, LossEpochs.NONE)) {
      spool.onStart(1, 1, /* paused= */ false, 0);
      for (int index = 0; index < entryCount; index++) {
        spool.onEntry(new Entry("entry-" + index, new byte[200_000]));
      }
      spool.onEnd();
      Totals totals = spool.writeLines(output);
      bytes.write(
          output.getManifest().formatLine(totals, LossEpochs.NONE, null, FeatureLevel.LATEST));
    }
    assertThat(queueBytes.availablePermits()).isEqualTo(limitBytes);
    return bytes.toByteArray();
  }
}
