package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallGateTest {
  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final StallGate gate = new StallGate(clock.eventLoop());

  private final class Request {
    final Promise<Void> outcome = Promise.promise();
    boolean isSent;

    Request(boolean isWrite, boolean isCommit) {
      this("repeated", isWrite, isCommit);
    }

    Request(Object key, boolean isWrite, boolean isCommit) {
      gate.admitRequest(key, isWrite, isCommit, outcome.future())
          .onSuccess(unused -> isSent = true);
    }

    void expire() {
      outcome.fail(new TimeoutException());
    }
  }

  @BeforeEach
  void freezeClock() {
    clock.freezeTime();
  }

  @Test
  void sendsOneWriteForEachTimeoutUntilOneIsAnswered() {
    stallLane(/* isWrite= */ true);
    List<Request> writes = startRequests(/* isWrite= */ true, 10);

    advanceTime(2_999);
    assertThat(countSent(writes)).isEqualTo(1);
    advanceTime(1);
    assertThat(writes)
        .filteredOn(write -> write.isSent)
        .containsExactly(writes.get(0), writes.get(9));

    writes.get(1).expire();
    writes.get(9).outcome.complete();
    assertThat(writes).filteredOn(write -> !write.isSent).containsExactly(writes.get(1));
    assertThat(countSent(startRequests(/* isWrite= */ true, 10))).isEqualTo(10);
  }

  @Test
  void holdsBackNeitherReadsNorCommitsForStalledWrites() {
    stallLane(/* isWrite= */ true);
    List<Request> writes = startRequests(/* isWrite= */ true, 10);

    List<Request> reads = startRequests(/* isWrite= */ false, 10);
    reads.forEach(read -> read.outcome.complete());
    Request commit = new Request(/* isWrite= */ true, /* isCommit= */ true);

    assertThat(countSent(reads)).isEqualTo(10);
    assertThat(commit.isSent).isTrue();
    assertThat(countSent(writes)).isEqualTo(1);
    commit.outcome.complete();
    assertThat(countSent(writes)).isEqualTo(10);
  }

  @Test
  void sendsWriteAfterLateResponseAndWhenReadsRecover() {
    stallLane(/* isWrite= */ true);
    stallLane(/* isWrite= */ false);
    List<Request> writes = startRequests(/* isWrite= */ true, 10);
    List<Request> reads = startRequests(/* isWrite= */ false, 10);

    gate.recordLateResponse();
    assertThat(countSent(writes)).isEqualTo(2);
    advanceTime(500);
    assertThat(countSent(reads)).isEqualTo(2);
    reads.get(9).outcome.complete();
    assertThat(countSent(reads)).isEqualTo(10);
    assertThat(countSent(writes)).isEqualTo(3);
  }

  @Test
  void ignoresErrorsAndTimeoutsOfRequestsThatOthersHaveOvertaken() {
    List<Request> overtaken = startRequests(/* isWrite= */ true, 100);
    new Request(/* isWrite= */ true, /* isCommit= */ false).outcome.complete();
    overtaken.forEach(Request::expire);
    startRequests(/* isWrite= */ true, 100)
        .forEach(refused -> refused.outcome.fail(new IOException("refused")));

    assertThat(countSent(startRequests(/* isWrite= */ true, 10))).isEqualTo(10);
  }

  @Test
  void sendsFirstAttemptsUpToLimitWhileRetriesAreHeldBack() {
    stallLane(/* isWrite= */ true);
    List<Request> retries = startRequests(/* isWrite= */ true, 10);

    List<Request> firstAttempts =
        IntStream.range(0, 2 * StallGate.MAX_UNANSWERED_KEY_COUNT)
            .mapToObj(key -> new Request(key, /* isWrite= */ true, /* isCommit= */ false))
            .toList();

    assertThat(countSent(retries)).isEqualTo(1);
    assertThat(countSent(firstAttempts)).isEqualTo(StallGate.MAX_UNANSWERED_KEY_COUNT - 1);
  }

  private void stallLane(boolean isWrite) {
    startRequests(isWrite, StallGate.MAX_TIMEOUT_COUNT).forEach(Request::expire);
  }

  private List<Request> startRequests(boolean isWrite, int count) {
    return Stream.generate(() -> new Request(isWrite, /* isCommit= */ false)).limit(count).toList();
  }

  private static long countSent(List<Request> requests) {
    return requests.stream().filter(request -> request.isSent).count();
  }

  private void advanceTime(long millis) {
    clock.advanceTimeBy(millis, MILLISECONDS);
    clock.runScheduledPendingTasks();
  }
}
