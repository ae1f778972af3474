package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReusedIdImportTest {
  @AutoClose private final InMemoryCluster cluster = InMemoryCluster.start(Counters.APPLICATION, 1);

  @Test
  void restoresIdsAsOldOnlyAfterTheir24Hours() {
    Write<Long> early = Write.of("acme", RequestId.of("early", Instant.now()), Counters.ADD, 1L);
    List<SavedRequest> requests = new ArrayList<>();
    requests.add(
        new SavedRequest(early.requestId(), early.requestHash(), 1, Codec.LONG.encode(1L)));
    for (int index = 0; index < 1000; index++) {
      requests.add(new SavedRequest(RequestId.of("no-timestamp-" + index), 1, 1, new byte[0]));
    }
    importRequests("source", requests);
    assertThat(scanRequests("source")).hasSize(1001).noneMatch(SavedRequest::old);

    cluster.advanceClock(Duration.ofHours(25));
    importRequests("acme", scanRequests("source"));

    assertThat(scanRequests("acme")).singleElement().matches(SavedRequest::old);
    assertThat(cluster.getReplica(0).submit(early, Counters.TIMEOUT).join().status())
        .isEqualTo(WriteResult.Status.DUPLICATE);
  }

  @Test
  void exportsResultOnlyWithinTheWindowOfItsId() {
    Instant now = Instant.now();
    for (RequestId id :
        List.of(
            RequestId.of("no-timestamp"),
            RequestId.of("earlier", now.minus(Duration.ofDays(30))),
            RequestId.of("current", now))) {
      cluster.getReplica(0).submit("acme", id, Counters.ADD, 1L).join();
    }

    cluster.advanceClock(Duration.ofHours(23));
    assertThat(listResultVersions("acme")).containsExactly(1L, 2L, 3L);
    cluster.advanceClock(Duration.ofDays(4));
    assertThat(listResultVersions("acme")).containsExactly(2L, 3L);
    cluster.advanceClock(Duration.ofDays(2));
    assertThat(listResultVersions("acme")).containsExactly(3L);
  }

  private List<Long> listResultVersions(String key) {
    return scanRequests(key).stream()
        .filter(request -> request.result().length > 0)
        .map(SavedRequest::version)
        .sorted()
        .toList();
  }

  @Test
  void keepsBothWritesOfAnIdThatWasReusedWithAnotherTimestamp() {
    Instant now = Instant.now();
    List<Write<Long>> writes =
        List.of(
            Write.of("acme", RequestId.of("e", now.minus(Duration.ofDays(3))), Counters.ADD, 1L),
            Write.of("acme", RequestId.of("e", now), Counters.ADD, 2L));
    cluster
        .getStoreWriter()
        .importKey(
            "acme",
            transaction -> {
              transaction.setVersion(2);
              for (int version = 1; version <= 2; version++) {
                Write<Long> write = writes.get(version - 1);
                transaction.restoreRequest(
                    new SavedRequest(
                        write.requestId(), write.requestHash(), version, Codec.LONG.encode(0L)));
              }
            })
        .join();

    for (int version = 1; version <= 2; version++) {
      WriteResult<Long> result =
          cluster.getReplica(0).submit(writes.get(version - 1), Counters.TIMEOUT).join();
      assertThat(result.status()).isEqualTo(WriteResult.Status.DUPLICATE);
      assertThat(result.version()).isEqualTo(version);
    }
  }

  @Test
  void returnsNoValueForIdThatWasImportedWithoutResult() {
    Write<Long> write = Write.of("acme", RequestId.of("order"), Counters.ADD, 1L);
    cluster
        .getStoreWriter()
        .importKey("acme", content -> content.addRequestId(write.requestId()))
        .join();

    WriteResult<Long> result = cluster.getReplica(0).submit(write, Counters.TIMEOUT).join();

    assertThat(result.status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(result.errorCode()).isEqualTo(ErrorCodes.RESULT_NOT_STORED);
    assertThat(result.value()).isNull();
  }

  @Test
  void recognizesRestoredIdAfterItsTimestampLeavesTheWindow() {
    Instant timestamp = Instant.now().minus(Duration.ofDays(35).minusHours(1));
    Write<Long> write = Write.of("acme", RequestId.of("late", timestamp), Counters.ADD, 1L);
    importRequests(
        "acme",
        List.of(
            new SavedRequest(write.requestId(), write.requestHash(), 1, Codec.LONG.encode(1L))));

    cluster.advanceClock(Duration.ofHours(23));

    assertThat(cluster.getReplica(0).submit(write, Counters.TIMEOUT).join().status())
        .isEqualTo(WriteResult.Status.DUPLICATE);
  }

  @Test
  void refusesImportedIdWithAnotherTimestamp() {
    RequestId imported = RequestId.of("e", Instant.now().minus(Duration.ofDays(20)));
    cluster.getStoreWriter().importKey("acme", content -> content.addRequestId(imported)).join();
    Replica replica = cluster.getReplica(0);

    assertThat(
            replica
                .submit("acme", RequestId.of("e", Instant.now()), Counters.ADD, 1L)
                .join()
                .errorCode())
        .isEqualTo(ErrorCodes.ID_CONFLICT);
    assertThat(replica.submit("acme", imported, Counters.ADD, 1L).join().status())
        .isEqualTo(WriteResult.Status.DUPLICATE);
  }

  private void importRequests(String key, List<SavedRequest> requests) {
    cluster
        .getStoreWriter()
        .importKey(key, transaction -> requests.forEach(transaction::restoreRequest))
        .join();
  }

  private List<SavedRequest> scanRequests(String key) {
    return SavedRequests.scanRequests(cluster.getReplica(0).getStoreReader(), key);
  }
}
