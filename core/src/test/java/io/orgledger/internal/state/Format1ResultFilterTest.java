package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.page.IdRecords;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Imports request ids in the order of a format 1 export, and retries them. */
class Format1ResultFilterTest {
  private static final String KEY = "acme";
  private static final Command<Long, Long> ADD =
      Command.of(
          "add", 1, Codec.LONG, Codec.LONG, (transaction, amount) -> transaction.add("c", amount));

  @AutoClose
  private final InMemoryCluster cluster =
      InMemoryCluster.start(Application.newBuilder().addCommand(ADD).build(), 1);

  private final List<Write<Long>> writes = new ArrayList<>();
  private final List<SavedRequest> flushedRequests = new ArrayList<>();
  private final List<SavedRequest> bufferedRequests = new ArrayList<>();
  private long version;

  @Test
  void removesResultsUpToTheLastOneWhoseSubjectIsErased() {
    addRunAndGap();

    importFormat1Requests(/* erasedVersion= */ 104);

    assertThat(listErasedVersions()).containsExactly(1L, 104L);
  }

  /** The gap is a dropped run with the erase request. */
  @Test
  @ExpectedFailure(message = "erased results")
  void removesResultsThatDoNotShowTheirErasure() {
    addRunAndGap();

    importFormat1Requests(/* erasedVersion= */ 0);

    assertThat(listErasedVersions()).as("erased results").contains(1L);
  }

  /** The same file, whose gap is one run of a webhook job. */
  @Test
  void keepsResultsOfKeyThatWasNeverErased() {
    addRunAndGap();

    importFormat1Requests(/* erasedVersion= */ 0);

    assertThat(listErasedVersions()).isEmpty();
  }

  @Test
  void keepsResultsBeforeClearOfApplication() {
    addWrite(RequestId.of("invoice"));
    addWrite(RequestId.of("clear"));

    importFormat1Requests(/* erasedVersion= */ 1);

    assertThat(listErasedVersions()).isEmpty();
  }

  @Test
  void keepsResultsBeforeClearAndOneTimer() {
    checkResultsBeforeClear(/* timerCount= */ 1);
  }

  @Test
  @ExpectedFailure(message = "omitted live results")
  void keepsResultsBeforeClearAndTwoTimers() {
    checkResultsBeforeClear(/* timerCount= */ 2);
  }

  private void checkResultsBeforeClear(int timerCount) {
    addWrite(RequestId.of("invoice"));
    for (int index = 0; index < 400; index++) {
      addWrite(RequestId.of("event-" + index, Instant.now().minus(Duration.ofHours(60))));
    }
    addWrite(RequestId.of("clear"));
    flushIds();
    version += timerCount;

    importFormat1Requests(/* erasedVersion= */ 1);

    assertThat(listErasedVersions()).as("omitted live results").isEmpty();
  }

  @Test
  void recognizesImportByEarlierRelease() {
    addRunAndGap();
    importRequests(ImportTransaction::restoreRequest);

    assertThat(importFormat1Requests(/* erasedVersion= */ 1))
        .isEqualTo(ImportStatus.ALREADY_IMPORTED);
  }

  private void addRunAndGap() {
    addWrites(/* eventAgeHours= */ 30);
    flushIds();
    version += 2;
  }

  /** Adds 607 versions: 3 ids without a timestamp, 400 with one, and gaps such as timers leave. */
  private void addWrites(int eventAgeHours) {
    Instant timestamp = Instant.now().minus(Duration.ofHours(eventAgeHours));
    addWrite(RequestId.of("write-" + version));
    for (int groupIndex = 0; groupIndex < 2; groupIndex++) {
      version += 102;
      for (int count = 0; count < 200; count++) {
        addWrite(RequestId.of("event-" + version, timestamp));
      }
      addWrite(RequestId.of("write-" + version));
    }
  }

  private void addWrite(RequestId id) {
    Write<Long> write = Write.of(KEY, id, ADD, 1L);
    version++;
    writes.add(write);
    bufferedRequests.add(
        new SavedRequest(id, write.requestHash(), version, Codec.LONG.encode(version)));
  }

  private void flushIds() {
    bufferedRequests.sort(
        Comparator.comparingLong(
            request ->
                IdRecords.computeSortKey(
                    request.requestId().fingerprintHigh(), request.requestId().fingerprintLow())));
    flushedRequests.addAll(0, bufferedRequests);
    bufferedRequests.clear();
  }

  private ImportStatus importFormat1Requests(long erasedVersion) {
    return importRequests(
        (transaction, request) ->
            transaction.restoreFormat1Request(request, request.version() == erasedVersion));
  }

  private ImportStatus importRequests(BiConsumer<ImportTransaction, SavedRequest> restorer) {
    return cluster
        .getStoreWriter()
        .importKey(
            KEY,
            transaction -> {
              transaction.restoreVersion(version);
              flushedRequests.forEach(request -> restorer.accept(transaction, request));
              bufferedRequests.forEach(request -> restorer.accept(transaction, request));
            })
        .join();
  }

  /** Retries all writes. Each must be a duplicate, with its first result unless that is erased. */
  private List<Long> listErasedVersions() {
    List<Long> erasedVersions = new ArrayList<>();
    var retries =
        writes.stream()
            .map(write -> cluster.getReplica(0).submit(write, Duration.ofSeconds(30)))
            .toList();
    for (var retry : retries) {
      WriteResult<Long> result = retry.join();
      assertThat(result.status()).isEqualTo(WriteResult.Status.DUPLICATE);
      if (result.errorCode().equals(ErrorCodes.ERASED)) {
        assertThat(result.value()).isNull();
        erasedVersions.add(result.version());
      } else {
        assertThat(result.value()).isEqualTo(result.version());
      }
    }
    return erasedVersions;
  }
}
