package io.orgledger.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Query;
import io.orgledger.client.ScriptedReplica;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The delay of frames in a large fleet. The tests run the link's ticks themselves. A timer cannot
 * fire while they block the client's loop, so a request that arrives meanwhile has not lingered.
 */
@Timeout(30)
class ReplicaLinkLingerTest {
  private static final Query<String, String> READ =
      Query.of("read", 1, Codec.STRING, Codec.STRING, (view, input) -> input);
  private static final Duration LINGER = Duration.ofMillis(200);
  private static final int MASS_RECOVERY_SEALED_COUNT = 100;
  private static final int JOINED_COUNT = 200;
  private static final int PING_TICK_COUNT = 4;
  private static final int SILENCE_TICK_COUNT = 11;
  private static final int NEW_SILENCE_TICK_COUNT = 30;
  private static final int LINGER_TICK_COUNT = 100;

  private final ScriptedReplica replica =
      new ScriptedReplica(
          1,
          "127.0.0.1",
          "secret",
          new ClientAccess(null, null, request -> ClientAccess.Level.API));
  private final EventLoop loop =
      new EventLoop(Throwable::printStackTrace, /* separateIoThreads= */ true);
  private final Transport transport = new Transport(loop, ByteString.EMPTY, null);
  private final Router router =
      new Router(
          loop, transport::connect, new CallTable(loop, 1 << 20, new ResultCallbacks()), List.of());
  private ReplicaLink link;

  @AfterEach
  void closeLoops() {
    loop.close();
    replica.loop.close();
  }

  @Test
  void delaysRequestDuringMassRecovery() throws Exception {
    connectLink(MASS_RECOVERY_SEALED_COUNT);

    assertThat(measureSendDelay()).isGreaterThanOrEqualTo(LINGER);
  }

  @Test
  void delaysRequestAfterSilence() throws Exception {
    connectLink(0);
    simulateSilence();

    assertThat(measureSendDelay()).isGreaterThanOrEqualTo(LINGER);
  }

  @Test
  void sendsAtOnceAfterLingerPeriodExpires() throws Exception {
    connectLink(0);
    simulateSilence();

    CompletableFuture<Void> arrival =
        callOnLoop(
            () -> {
              runTicks(LINGER_TICK_COUNT);
              CompletableFuture<Void> received = sendRequest();
              // Follows the task that sends the frame at the end of this turn.
              return CompletableFuture.runAsync(received::join, loop);
            });

    assertThat(arrival).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void countsNoSilenceForUnsentFrame() throws Exception {
    connectLink(MASS_RECOVERY_SEALED_COUNT);

    boolean isSuspect =
        callOnLoop(
            () -> {
              var unused = sendRequest();
              runTicks(SILENCE_TICK_COUNT);
              return link.isSuspect();
            });

    assertThat(isSuspect).isFalse();
  }

  @Test
  void endsHintsWhenSilenceOutlastsSealWait() throws Exception {
    connectLink(0);
    List<Boolean> states =
        callOnLoop(
            () -> {
              link.requestView();
              runTicks(SILENCE_TICK_COUNT);
              boolean wasNewlySilent = link.isNewlySilent();
              runTicks(NEW_SILENCE_TICK_COUNT);
              return List.of(wasNewlySilent, link.isNewlySilent(), link.isSilent());
            });
    assertThat(states).containsExactly(true, false, true);
  }

  @Test
  void sendsPingAndLingeringFrameAtOnce() throws Exception {
    connectLink(MASS_RECOVERY_SEALED_COUNT);
    callOnLoop(this::sendRequest).join();

    CompletableFuture<Void> arrival =
        CompletableFuture.runAsync(
            () -> {
              CompletableFuture<Void> received = sendRequest();
              runTicks(PING_TICK_COUNT);
              received.join();
            },
            loop);

    assertThat(arrival).succeedsWithin(Duration.ofSeconds(20));
  }

  /** Connects to a replica whose view has a large fleet, and {@code sealedCount} sealed logs. */
  private void connectLink(int sealedCount) throws InterruptedException {
    String address = replica.member.address();
    replica.view =
        new View(
            IntStream.rangeClosed(1, JOINED_COUNT + sealedCount)
                .mapToObj(
                    id ->
                        new Member(
                            id,
                            "replica-" + id,
                            1,
                            address,
                            id <= sealedCount ? Member.State.SEALED : Member.State.JOINED))
                .toList());
    link = callOnLoop(() -> new ReplicaLink(address, loop, transport::connect, router));
    waitUntil(() -> !router.getView().getMembers().isEmpty());
  }

  /** The replica's answer cannot be received before the ticks have run. */
  private void simulateSilence() throws InterruptedException {
    boolean isSuspect =
        callOnLoop(
            () -> {
              link.requestView();
              runTicks(SILENCE_TICK_COUNT);
              return link.isSuspect();
            });
    assertThat(isSuspect).isTrue();
    waitUntil(() -> !link.isSuspect());
  }

  private Duration measureSendDelay() {
    long startNanos = System.nanoTime();
    callOnLoop(this::sendRequest).join();
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Returns a future that completes when the replica, which never answers, has the request. */
  private CompletableFuture<Void> sendRequest() {
    CompletableFuture<Void> received = new CompletableFuture<Void>().orTimeout(10, SECONDS);
    replica.handler = (request, callback) -> received.complete(null);
    long nowNanos = loop.getNanos();
    link.sendCall(
        new Call(
            Messages.encodeQuery("org", READ, ""),
            nowNanos + SECONDS.toNanos(20),
            Runnable::run,
            (index, response) -> {},
            0),
        nowNanos);
    return received;
  }

  private void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      link.runTick();
    }
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!callOnLoop(condition::getAsBoolean)) {
      Thread.sleep(5);
    }
  }
}
