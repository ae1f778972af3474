package io.orgledger.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.embedded.ClockAdvancer;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.runtime.EventLoop;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Takes over keys whose heads lack {@code format1_erasure_searched}, as those of 0ae465f do. */
@Timeout(30)
class ExpiredResultRemovalTest {
  private static final long EXPIRED_RESULT = 0x1234_5678_9abc_def1L;

  private final InMemoryEnvironment environment = new InMemoryEnvironment();
  @AutoClose private final EventLoop loop = environment.createLoop(error -> {});
  private final ObjectStore store = environment.openStore(loop);

  @AutoClose
  private final StoreWorkers workers =
      StoreWorkers.open(
          StoreAccessSettings.DEFAULT, (workerLoop, index) -> environment.openStore(workerLoop));

  @Test
  void rewritesRunsOfMoreKeysThanMergePermits() throws Exception {
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "key-" + index).toList();
    RequestId eventId = RequestId.of("event", Instant.now());
    try (EmbeddedReplica replica = startReplica("first")) {
      for (String key : keys) {
        replica.submit(key, RequestId.of("invoice"), Counters.ADD, EXPIRED_RESULT).join();
        replica.submit(key, eventId, Counters.ADD, EXPIRED_RESULT).join();
      }
      new ClockAdvancer(environment, workers, List.of(replica))
          .advanceClock(Duration.ofDays(10).toMillis());
    }
    for (String key : keys) {
      clearSearchedFlag(ObjectNames.getHeadName(key));
    }
    assertThat(countPagesWithExpiredResult()).isEqualTo(keys.size());

    try (EmbeddedReplica replica = startReplica("second")) {
      keys.forEach(key -> replica.getHolder(key).join());
      while (countPagesWithExpiredResult() > 0) {
        Thread.sleep(20);
      }
      for (String key : keys) {
        WriteResult<Long> retry = replica.submit(key, eventId, Counters.ADD, EXPIRED_RESULT).join();
        assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
        assertThat(retry.value()).isEqualTo(2 * EXPIRED_RESULT);
      }
    }
  }

  private EmbeddedReplica startReplica(String name) {
    ReplicaBuilder builder =
        new ReplicaBuilder()
            .setName(name)
            .setStandbyDuration(Duration.ZERO)
            .addApplication(Counters.APPLICATION);
    var replica = new EmbeddedReplica(builder.createSettings(), environment);
    replica.start();
    return replica;
  }

  private void clearSearchedFlag(String name) throws Exception {
    Head.Builder head = ObjectFormat.HEAD.decode(name, readObject(name), Head.parser()).toBuilder();
    head.getSnapshotBuilder().getBufferBuilder().clearFormat1ErasureSearched();
    var result = new CompletableFuture<>();
    store.put(name, ObjectFormat.HEAD.encode(head.build()), PutCondition.NONE, result::complete);
    result.join();
  }

  private long countPagesWithExpiredResult() {
    String marker = new String(Codec.LONG.encode(EXPIRED_RESULT), ISO_8859_1);
    var result = new CompletableFuture<>();
    store.list("pages/", null, result::complete);
    List<String> names = ((Listed) result.join()).names();
    return names.stream()
        .filter(name -> readObject(name).toString(ISO_8859_1).contains(marker))
        .count();
  }

  private ByteString readObject(String name) {
    var result = new CompletableFuture<>();
    store.get(GetRequest.of(name), result::complete);
    return result.join() instanceof Found found ? found.body() : ByteString.EMPTY;
  }
}
