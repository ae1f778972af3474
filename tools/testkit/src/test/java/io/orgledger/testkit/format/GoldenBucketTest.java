package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.api.Timer;
import io.orgledger.api.Write;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Every later release must pass these tests with the files of all earlier formats. */
@ParameterizedClass
@ValueSource(
    strings = {GoldenBucketTest.OLDEST_FILE_NAME, "format-release-0.1.0", "format-release-7fee4aa"})
class GoldenBucketTest {
  static final String OLDEST_FILE_NAME = "format-1";

  private final GoldenBucket bucket;

  /** The heads of the oldest file do not record past rounds. */
  private final boolean hasPastRounds;

  GoldenBucketTest(String fileName) {
    bucket = GoldenBucket.load(fileName);
    hasPastRounds = !fileName.equals(OLDEST_FILE_NAME);
  }

  private static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  @Test
  void hasEveryKindOfObjectAndPassesFsck() throws Exception {
    ByteString cluster = bucket.objects.get("cluster").body();
    assertThat(ObjectFormat.CLUSTER.decode("cluster", cluster, ClusterRecord.parser()).getShardId())
        .isEqualTo(2);
    for (String part : List.of("heads/", "pages/", "/root", "/run-", "members/", "generations/")) {
      assertThat(bucket.objects.keySet()).anyMatch(name -> name.contains(part));
    }

    assertThat(bucket.runFsck(false)).noneMatch(finding -> finding.kind().isDamage());
  }

  @Test
  void storeReaderReturnsEveryEntryTimerAndRequestId() {
    StoreWorkers workers =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT,
            (loop, index) -> new InMemoryObjectStore(bucket.objects, loop, 1000));
    try (StoreReader reader = new DirectStoreReader(workers)) {
      assertThat(reader.listKeys(null, 100).join().keys())
          .containsExactlyInAnyOrderElementsOf(GoldenBucket.KEYS);
      for (String key : GoldenBucket.KEYS) {
        ContentCollector collector = new ContentCollector();
        reader.scanKey(key, collector).join();
        assertThat(collector.lines).containsExactlyInAnyOrderElementsOf(listExpectedContent(key));
      }
    }
  }

  private static List<String> listExpectedContent(String key) {
    List<String> lines = new ArrayList<>();
    Map<String, byte[]> entries = new HashMap<>();
    for (long step = 1; step <= GoldenBucket.WRITE_COUNT; step++) {
      entries.put(GoldenBucket.getEntryName(step), GoldenBucket.getValue(step));
      Write<byte[]> write = GoldenBucket.createWrite(key, step);
      lines.add(
          formatRequest(
              new SavedRequest(
                  write.requestId(), write.requestHash(), step, GoldenBucket.getResult(step))));
    }
    entries.values().removeIf(Objects::isNull);
    entries.forEach((name, value) -> lines.add(name + " " + formatHex(value)));
    lines.add("round 2, version " + GoldenBucket.WRITE_COUNT);
    lines.add("timer step " + GoldenBucket.TIMER_DUE_TIME);
    return lines;
  }

  private static String formatRequest(SavedRequest request) {
    return "%s %d %d %s"
        .formatted(
            request.requestId(),
            request.requestHash(),
            request.version(),
            formatHex(request.result()));
  }

  @Test
  void replicaTakesOverAndRecognizesEveryRetry() {
    SimulatedReplica replica = bucket.startReplica("third", ClusterSettings.DEFAULT);

    for (String key : GoldenBucket.KEYS) {
      for (int step = 1; step <= GoldenBucket.WRITE_COUNT + 1; step++) {
        Response response = bucket.submitStep(replica, key, step);
        assertThat(response.getStatus())
            .isEqualTo(
                step <= GoldenBucket.WRITE_COUNT
                    ? Response.Status.STATUS_DUPLICATE
                    : Response.Status.STATUS_SAVED);
        assertThat(response.getVersion()).isEqualTo(step);
        if (step == 1) {
          assertThat(response.getRound()).isEqualTo(hasPastRounds ? 1 : 2);
        }
        assertThat(response.getResult().toByteArray()).isEqualTo(GoldenBucket.getResult(step));
      }
    }
  }

  private static final class ContentCollector implements KeyVisitor {
    final List<String> lines = new ArrayList<>();

    @Override
    public void onStart(long round, long version, boolean paused, long requestFloorMillis) {
      lines.add("round " + round + ", version " + version);
    }

    @Override
    public void onEntry(Entry entry) {
      lines.add(entry.name() + " " + formatHex(entry.value()));
    }

    @Override
    public void onTimer(Timer timer) {
      lines.add(timer.id() + " " + timer.commandName() + " " + timer.dueTime());
    }

    @Override
    public void onOutboxEntry(OutboxEntry entry) {
      lines.add("outbox " + entry.id());
    }

    @Override
    public void onRequest(SavedRequest request) {
      lines.add(formatRequest(request));
    }
  }
}
