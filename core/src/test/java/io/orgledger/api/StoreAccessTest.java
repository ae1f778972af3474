package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.APPLICATION;
import static io.orgledger.api.Counters.RESUME;
import static io.orgledger.api.Counters.SCHEDULE;
import static io.orgledger.api.Counters.SUM;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.api.WriteResult.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StoreAccessTest {
  private static final Outbox<Long, Empty> NOTICES =
      Outbox.of("notices", Codec.LONG, Codec.EMPTY, (transaction, id, message, answer) -> {});

  private final InMemoryCluster cluster = InMemoryCluster.start(APPLICATION, 1);
  private final Replica replica = cluster.getReplica(0);
  private final StoreReader reader = cluster.getStoreReader();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsAbsentKeyAsEmptyState() {
    assertThat(reader.query("absent", SUM, Empty.INSTANCE).join())
        .isEqualTo(new QueryResult<>(QueryResult.Status.OK, 0, 0, 0L, "", ""));
  }

  @Test
  void recognizesRepeatedImportAfterLaterWrites() {
    assertThat(importKey("acme", content -> content.add("sum", 5))).isEqualTo(ImportStatus.CREATED);
    save(replica, "acme", ADD, 1L);

    assertThat(importKey("acme", content -> content.add("sum", 5)))
        .isEqualTo(ImportStatus.ALREADY_IMPORTED);
    assertThat(importKey("acme", content -> content.add("sum", 9)))
        .isEqualTo(ImportStatus.CONFLICT);
    assertThat(readStoredSum(cluster, "acme")).isEqualTo(6);
  }

  @Test
  void queriesHeldImportedAndAbsentKeysWithoutTakeover() {
    importKey("imported", content -> content.add("sum", 5));
    save(replica, "held", ADD, 7L);

    assertThat(List.of("imported", "held", "absent"))
        .extracting(key -> replica.queryWithoutTakeover(key, SUM, Empty.INSTANCE).join().value())
        .containsExactly(5L, 7L, 0L);
    assertThat(replica.getRecentHandoffs().join()).extracting(Handoff::key).containsExactly("held");
  }

  @Test
  void leavesKeyWithOtherWritesUnchanged() {
    save(replica, "acme", ADD, 1L);

    assertThat(importKey("acme", content -> content.add("sum", 5)))
        .isEqualTo(ImportStatus.CONFLICT);
    assertThat(readStoredSum(cluster, "acme")).isEqualTo(1);
  }

  @Test
  void createsKeyOnceWhenImportsRace() {
    var futures =
        IntStream.range(0, 8)
            .mapToObj(index -> cluster.getStoreWriter().importKey("acme", c -> c.add("sum", index)))
            .toList();

    List<ImportStatus> statuses = futures.stream().map(CompletableFuture::join).toList();

    assertThat(statuses).containsOnlyOnce(ImportStatus.CREATED).contains(ImportStatus.CONFLICT);
    assertThat(readStoredSum(cluster, "acme")).isEqualTo(statuses.indexOf(ImportStatus.CREATED));
  }

  @Test
  void writesNothingWhenImportFunctionThrows() {
    var future = cluster.getStoreWriter().importKey("acme", content -> content.add("", 1));

    assertThat(future)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(RejectedException.class);
    assertThat(reader.listKeys(null, 10).join().keys()).isEmpty();
  }

  @Test
  void treatsImportedIdAsDuplicateWhateverItsContent() {
    RequestId id = RequestId.of("event-1", Instant.now());
    importKey("acme", content -> content.addRequestId(id));

    assertThat(replica.submit("acme", id, ADD, 5L).join().status()).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void restoresExportedKeyPausedWithIdsAndVersion() {
    importKey(
        "source",
        content -> {
          IntStream.range(0, 3000).forEach(index -> content.put("entry-" + index, new byte[100]));
          content.enqueue(NOTICES, "notice", 7L);
        });
    WriteResult<Long> original = replica.submit("source", RequestId.of("a"), ADD, 5L).join();
    save(replica, "source", SCHEDULE, 1L);
    Export export = exportKey("source");

    importKey("copy", content -> export.steps.forEach(step -> step.accept(content)));

    assertThat(export.items).hasSize(3001 + 2 + 2 + 1);
    assertThat(exportKey("copy").items)
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .isEqualTo(export.items);
    WriteResult<Long> retried = replica.submit("copy", RequestId.of("a"), ADD, 5L).join();
    assertThat(retried.status()).isEqualTo(Status.DUPLICATE);
    assertThat(retried.version()).isEqualTo(original.version());
    assertThat(retried.value()).isEqualTo(5);

    save(replica, "copy", RESUME, Empty.INSTANCE);
    waitUntil("the restored timer fires", () -> readStoredSum(cluster, "copy") == 6);
  }

  @Test
  void clearsColdKeyOfTwentyMegabytesButKeepsItsIds() {
    Command<Empty, Empty> erase =
        Command.of(
            "erase",
            1,
            Codec.EMPTY,
            Codec.EMPTY,
            (transaction, input) -> {
              transaction.clear();
              return input;
            });
    cluster.stop(replica);
    Replica eraser = cluster.addReplica(builder -> builder.addCommand(erase));
    importKey(
        "acme",
        content -> {
          IntStream.range(0, 50_000).forEach(index -> content.put("entry-" + index, new byte[400]));
          content.enqueue(NOTICES, "notice", 7L);
          content.addRequestId(RequestId.of("event-1"));
        });

    save(eraser, "acme", erase, Empty.INSTANCE);

    assertThat(exportKey("acme").items).hasSize(3).startsWith("version 2, paused false");
  }

  @Test
  void listsEachKeyOnceWhileKeysAreCreated() {
    List<String> expected =
        IntStream.range(0, 2100).mapToObj(index -> "k/../\ud83d\ude00" + index).toList();
    expected.stream()
        .map(key -> cluster.getStoreWriter().importKey(key, content -> {}))
        .toList()
        .forEach(CompletableFuture::join);

    List<String> listed = new ArrayList<>();
    String cursor = null;
    do {
      KeyPage page = reader.listKeys(cursor, 37).join();
      assertThat(page.keys()).hasSizeLessThanOrEqualTo(37);
      listed.addAll(page.keys());
      cursor = page.nextCursor();
      for (int index = 0; index < 10; index++) {
        importKey("late-" + listed.size() + "-" + index, content -> {});
      }
    } while (cursor != null);

    assertThat(listed).doesNotHaveDuplicates().containsAll(expected);
    assertThatIllegalArgumentException().isThrownBy(() -> reader.listKeys("AAAA", 1));
  }

  private ImportStatus importKey(String key, Consumer<ImportTransaction> content) {
    return cluster.getStoreWriter().importKey(key, content).join();
  }

  private Export exportKey(String key) {
    Export export = new Export();
    reader.scanKey(key, export).join();
    return export;
  }

  /** What a scan delivered, and the steps that restore it. */
  private static final class Export implements KeyVisitor {
    final List<Object> items = new ArrayList<>();
    final List<Consumer<ImportTransaction>> steps = new ArrayList<>();

    @Override
    public void onStart(long round, long version, boolean paused, long requestFloorMillis) {
      items.clear();
      steps.clear();
      items.add("version " + version + ", paused " + paused);
      steps.add(content -> content.setVersion(version));
    }

    @Override
    public void onEntry(Entry entry) {
      items.add(entry.name() + Arrays.toString(entry.value()));
      steps.add(content -> content.put(entry.name(), entry.value()));
    }

    @Override
    public void onTimer(Timer timer) {
      items.add(timer);
      steps.add(content -> content.restoreTimer(timer));
    }

    @Override
    public void onOutboxEntry(OutboxEntry entry) {
      items.add(entry);
      steps.add(content -> content.restoreOutboxEntry(entry));
    }

    @Override
    public void onRequest(SavedRequest request) {
      items.add(request.requestId() + " " + request.version() + " " + request.requestHash());
      steps.add(content -> content.restoreRequest(request));
    }
  }
}
