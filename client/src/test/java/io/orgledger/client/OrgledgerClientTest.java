package io.orgledger.client;

import static io.orgledger.internal.proto.Response.Status.STATUS_DUPLICATE;
import static io.orgledger.internal.proto.Response.Status.STATUS_REJECTED;
import static io.orgledger.internal.proto.Response.Status.STATUS_UNAVAILABLE;
import static io.orgledger.internal.proto.Response.Status.STATUS_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientAccess.Level;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The testkit's {@code ClientTimeoutTest} has the cases that depend on time. */
@Timeout(30)
@Tag("slow")
class OrgledgerClientTest {
  private static final Command<String, String> ECHO = createCommand("echo");
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(400);
  private static final ClientAccess OPEN_ACCESS =
      new ClientAccess(null, null, request -> Level.API);

  private final List<ScriptedReplica> replicas = new ArrayList<>();
  private final List<OrgledgerClient> clients = new ArrayList<>();

  @AfterEach
  void closeAll() {
    clients.forEach(OrgledgerClient::close);
    replicas.forEach(replica -> replica.loop.close());
  }

  @Test
  void routesEachWriteOfABatchToItsPreferredOwner() throws Exception {
    OrgledgerClient client = startCluster(3);
    List<Write<String>> writes =
        IntStream.range(0, 5_000).mapToObj(index -> createWrite("org-" + index)).toList();
    List<String> mismatches = new CopyOnWriteArrayList<>();
    CountDownLatch remaining = new CountDownLatch(writes.size());
    client.submitAll(
        writes,
        LONG_TIMEOUT,
        Runnable::run,
        (index, result) -> {
          String key = writes.get(index).key();
          if (!key.equals(result.value()) || result.round() != findOwnerId(key)) {
            mismatches.add(key + ": " + result);
          }
          remaining.countDown();
        });
    remaining.await();

    assertThat(mismatches).isEmpty();
    Query<String, String> query =
        Query.of("read", 1, Codec.STRING, Codec.STRING, (view, input) -> input);
    String largeInput = "x".repeat(Limits.MAX_INPUT_BYTES);
    assertThat(largeInput.equals(client.query("org", query, largeInput).get().requireValue()))
        .isTrue();
    assertThat(client.query("org", query, largeInput + "x").get().errorCode())
        .isEqualTo(ErrorCodes.LIMIT_EXCEEDED);
  }

  @Test
  void completesAFutureWhileADependentActionOfItsBatchWaitsForIt() throws Exception {
    OrgledgerClient client = startCluster(1);
    ScriptedReplica replica = replicas.get(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch received = new CountDownLatch(2);
    replica.handler =
        (request, callback) -> {
          release.thenRun(() -> callback.accept(replica.createSuccess(request)));
          received.countDown();
        };
    var first = client.submit(createWrite("first"), LONG_TIMEOUT);
    var second = client.submit(createWrite("second"), LONG_TIMEOUT);
    var both = CompletableFuture.allOf(first.thenRun(second::join), second.thenRun(first::join));
    received.await();

    replica.loop.execute(() -> release.complete(null));

    assertThat(both).succeedsWithin(LONG_TIMEOUT);
  }

  @Test
  void completesAWriteWhileAnEarlierOneOfItsBatchIsPending() throws Exception {
    OrgledgerClient client = startCluster(1);
    ScriptedReplica replica = replicas.get(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    replica.handler =
        (request, callback) ->
            (request.getKey().equals("slow") ? release : CompletableFuture.completedFuture(null))
                .thenRunAsync(() -> callback.accept(replica.createSuccess(request)), replica.loop);
    List<Integer> indexes = new CopyOnWriteArrayList<>();
    client.submitAll(
        List.of(createWrite("slow"), createWrite("fast")),
        LONG_TIMEOUT,
        Runnable::run,
        (index, result) -> {
          indexes.add(index);
          release.complete(null);
        });
    release.get();
    client.close();

    assertThat(indexes).containsExactly(1, 0);
    assertThat(submitWrite(client, "org", LONG_TIMEOUT).errorMessage())
        .isEqualTo("the client is closed");
  }

  @Test
  void reportsNotAppliedOnlyIfNoAttemptIsUnresolved() throws Exception {
    OrgledgerClient client = startCluster(1);
    Response unknown = Messages.createError(STATUS_UNKNOWN, "unknown", "");
    Response unavailable = Messages.createError(STATUS_UNAVAILABLE, "unavailable", "");
    Response rejected = Messages.createError(STATUS_REJECTED, "no_credit", "");
    Response conflict = Messages.createError(STATUS_REJECTED, ErrorCodes.ID_CONFLICT, "");
    Response duplicate = Response.newBuilder().setStatus(STATUS_DUPLICATE).build();

    assertThat(runScript(client, unavailable, rejected)).isEqualTo(Status.REJECTED);
    assertThat(runScript(client, unknown, rejected, unavailable, duplicate))
        .isEqualTo(Status.DUPLICATE);
    assertThat(runScript(client, conflict)).isEqualTo(Status.REJECTED);
    assertThat(runScript(client, unknown, conflict, duplicate)).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void reportsUnavailableIfNoReplicaWasReached() throws Exception {
    ScriptedReplica replica = startReplica("127.0.0.1", "secret", OPEN_ACCESS);
    replica.loop.close();
    OrgledgerClient client = createClient(replica, "");

    // The message names the address once the client has learned that the connection failed.
    WriteResult<String> result;
    do {
      result = submitWrite(client, "org", SHORT_TIMEOUT);
      assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
    } while (!result.errorMessage().contains(replica.member.address()));
  }

  @Test
  void resendsThroughTheNextOwnerWhenAReplicaDies() throws Exception {
    OrgledgerClient client = startCluster(3);
    ScriptedReplica owner = replicas.get(0);
    owner.handler = (request, callback) -> owner.loop.close();

    assertThat(submitWrite(client, findKey(owner), LONG_TIMEOUT).round()).isIn(2L, 3L);
  }

  @Test
  void resendsWhileAReplicaIsSilentAndReturnsToItAfterwards() throws Exception {
    OrgledgerClient client = startCluster(2);
    ScriptedReplica owner = replicas.get(0);
    String key = findKey(owner);
    Semaphore resumed = new Semaphore(0);
    owner.loop.execute(resumed::acquireUninterruptibly);
    try {
      assertThat(submitWrite(client, key, LONG_TIMEOUT).round()).isEqualTo(2);
    } finally {
      resumed.release();
    }
    waitUntilRoutedTo(client, key, owner);
  }

  @Test
  void bypassesASilentReplicaOfALargeFleetThroughFewReplicas() throws Exception {
    OrgledgerClient client = startCluster(65);
    ScriptedReplica owner = replicas.get(0);
    Semaphore resumed = new Semaphore(0);
    owner.loop.execute(resumed::acquireUninterruptibly);
    try {
      var results =
          IntStream.range(0, 10_000)
              .mapToObj(index -> "org-" + index)
              .filter(key -> findOwnerId(key) == owner.member.logId())
              .map(key -> client.submit(createWrite(key), LONG_TIMEOUT))
              .toList();

      // A scripted replica answers with its log id as the round.
      assertThat(results).hasSizeGreaterThan(100);
      assertThat(results.stream().map(result -> result.join().round()).distinct())
          .hasSizeBetween(2, 24)
          .doesNotContain(owner.member.logId());
    } finally {
      resumed.release();
    }
  }

  @Test
  void hintsTheSuccessorOfASilentReplicaInALargeFleet() throws Exception {
    OrgledgerClient client = startCluster(65);
    ScriptedReplica owner = replicas.get(0);
    String key = findKey(owner);
    Member successor =
        new View(replicas.stream().skip(1).map(replica -> replica.member).toList())
            .getPlacement()
            .findPreferredOwner(Text.computeHash(key));
    ScriptedReplica successorReplica =
        replicas.stream()
            .filter(replica -> replica.member.equals(successor))
            .findFirst()
            .orElseThrow();
    Semaphore resumed = new Semaphore(0);
    owner.loop.execute(resumed::acquireUninterruptibly);
    try {
      assertThat(submitWrite(client, key, LONG_TIMEOUT).status()).isEqualTo(Status.SAVED);

      PrefetchHint hint = successorReplica.hints.take();
      assertThat(hint.getIdHigh()).isNotZero();
      assertThat(hint.toBuilder().clearIdHigh().clearIdLow().build())
          .isEqualTo(PrefetchHint.newBuilder().setKey(key).setLogId(owner.member.logId()).build());
    } finally {
      resumed.release();
    }
  }

  @Test
  void ignoresARejectionWhileASilentReplicaHasTheWrite() throws Exception {
    OrgledgerClient client = startCluster(2);
    ScriptedReplica owner = replicas.get(0);
    Semaphore rejectionCount = new Semaphore(0);
    replicas.get(1).handler =
        (request, callback) -> {
          callback.accept(Messages.createError(STATUS_REJECTED, "no_credit", ""));
          rejectionCount.release();
        };
    owner.loop.execute(() -> rejectionCount.acquireUninterruptibly(2));

    assertThat(submitWrite(client, findKey(owner), LONG_TIMEOUT).status()).isEqualTo(Status.SAVED);
  }

  @Test
  void followsADrainAndAJoinDespiteAReplicaWithAnOldView() throws Exception {
    OrgledgerClient client = startCluster(2);
    ScriptedReplica draining = replicas.get(0);
    ScriptedReplica lagging = replicas.get(1);
    ScriptedReplica joined = startReplica("127.0.0.1", "secret", OPEN_ACCESS);
    View newView =
        new View(
            List.of(
                draining.member.withState(Member.State.LEAVING),
                lagging.member,
                joined.member.withState(Member.State.JOINING)));
    joined.view = newView;
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "org-" + index)
            .filter(
                name ->
                    findOwnerId(name) == 1
                        && newView.findTarget(Text.computeHash(name)).logId()
                            == joined.member.logId())
            .findFirst()
            .orElseThrow();
    String laggingKey = findKey(lagging);
    draining.view = newView;

    // First attempts go to the owner without the joiner, and retries to the joiner.
    waitUntilRoutedTo(client, key, lagging);
    Response unavailable = Messages.createError(STATUS_UNAVAILABLE, "unavailable", "");
    lagging.handler =
        (request, callback) ->
            callback.accept(
                request.getKey().equals(key) ? unavailable : lagging.createSuccess(request));
    assertThat(submitWrite(client, key, LONG_TIMEOUT).round()).isEqualTo(joined.member.logId());
    for (int index = 0; index < 20; index++) {
      submitWrite(client, laggingKey, LONG_TIMEOUT);
      Thread.sleep(10);
      assertThat(submitWrite(client, key, LONG_TIMEOUT).round())
          .isNotEqualTo(draining.member.logId());
    }
  }

  @Test
  void sendsNothingToAReplicaOfAnotherCluster() throws Exception {
    OrgledgerClient client = startCluster(1);
    ScriptedReplica foreign = startReplica("127.0.0.1", "other-secret", OPEN_ACCESS);
    replicas.get(0).view = new View(List.of(replicas.get(0).member, foreign.member));

    for (int index = 0; index < 20; index++) {
      assertThat(submitWrite(client, findKey(foreign), LONG_TIMEOUT).round()).isEqualTo(1);
      Thread.sleep(10);
    }
  }

  @Test
  void permitsEachOperationOnlyWithItsToken() throws Exception {
    Map<String, Level> levels =
        Map.of("echo", Level.API, "erase", Level.ADMIN, "internal", Level.INTERNAL);
    ScriptedReplica replica =
        startReplica(
            "127.0.0.1",
            "secret",
            new ClientAccess("api", "admin", request -> levels.get(request.getOperation())));

    assertThat(getErrorCodes(createClient(replica, "api"), "echo", "erase"))
        .containsExactly("", "forbidden");
    assertThat(getErrorCodes(createClient(replica, "admin"), "echo", "erase"))
        .containsExactly("", "");
    for (String token : List.of("api", "admin")) {
      Response response = sendAttempt(replica, token, "internal");
      assertThat(response.getStatus()).isEqualTo(STATUS_UNAVAILABLE);
      assertThat(response.getErrorCode()).isEqualTo(ErrorCodes.UNSUPPORTED_COMMAND);
    }
    assertThat(getErrorCodes(createClient(replica, "wrong"), "echo", "erase", "internal"))
        .containsOnly(OrgledgerClient.UNAUTHENTICATED);
    assertThat(getErrorCodes(createClient(replica, ""), "echo", "erase", "internal"))
        .containsOnly(OrgledgerClient.UNAUTHENTICATED);
  }

  @Test
  void requiresATokenOffLoopback() throws Exception {
    ScriptedReplica replica = startReplica("0.0.0.0", "secret", OPEN_ACCESS);

    assertThat(submitWrite(createClient(replica, ""), "org", LONG_TIMEOUT).errorMessage())
        .contains("needs an API token");
  }

  @Test
  void refusesRequestsPastThePendingLimit() throws Exception {
    ScriptedReplica replica = startReplica("127.0.0.1", "secret", OPEN_ACCESS);
    CompletableFuture<Void> release = new CompletableFuture<>();
    replica.handler =
        (request, callback) ->
            release.thenRunAsync(
                () -> callback.accept(replica.createSuccess(request)), replica.loop);
    try (OrgledgerClient client =
        OrgledgerClient.newBuilder()
            .addSeed(replica.member.address())
            .setMaxPendingBytes(1)
            .build()) {
      CompletableFuture<WriteResult<String>> pending =
          client.submit(createWrite("org"), LONG_TIMEOUT);
      assertThat(submitWrite(client, "org", LONG_TIMEOUT).errorCode())
          .isEqualTo(OrgledgerClient.OVERLOADED);
      release.complete(null);
      pending.get();
      assertThat(submitWrite(client, "org", LONG_TIMEOUT).status()).isEqualTo(Status.SAVED);
    }
  }

  /** Answers the attempts of one write with {@code responses}, the last of which repeats. */
  private Status runScript(OrgledgerClient client, Response... responses) throws Exception {
    List<Request> attempts = new CopyOnWriteArrayList<>();
    replicas.get(0).handler =
        (request, callback) -> {
          attempts.add(request);
          callback.accept(responses[Math.min(attempts.size(), responses.length) - 1]);
        };
    Status status = submitWrite(client, "org", LONG_TIMEOUT).status();
    assertThat(attempts)
        .hasSizeGreaterThanOrEqualTo(responses.length)
        .containsOnly(attempts.get(0));
    return status;
  }

  private static List<String> getErrorCodes(OrgledgerClient client, String... commandNames) {
    return Stream.of(commandNames)
        .map(name -> Write.of("org", RequestId.random(), createCommand(name), ""))
        .map(write -> client.submit(write, LONG_TIMEOUT).join().errorCode())
        .toList();
  }

  /**
   * Returns the replica's response to one attempt, which a client would retry until its timeout.
   */
  private static Response sendAttempt(ScriptedReplica replica, String token, String commandName)
      throws Exception {
    var response = new CompletableFuture<Response>();
    var listener =
        new Connection.Listener<ReplicaFrame>() {
          @Override
          public ReplicaFrame decodeFrame(byte[] frame) throws IOException {
            return ReplicaFrame.parseFrom(frame);
          }

          @Override
          public void onMessage(ReplicaFrame frame) {
            frame.getResponsesList().forEach(response::complete);
          }

          @Override
          public void onClosed(Connection.CloseCause cause, String reason) {
            response.completeExceptionally(new IOException(reason));
          }
        };
    Write<String> write = Write.of("org", RequestId.random(), createCommand(commandName), "");
    ClientFrame frame =
        ClientFrame.newBuilder()
            .addAttemptIds(1)
            .addTimeoutsMillis((int) LONG_TIMEOUT.toMillis())
            .addRequests(Messages.encodeWrite(write))
            .build();
    EventLoop loop = new EventLoop(response::completeExceptionally);
    try {
      Transport transport = new Transport(loop, ByteString.copyFromUtf8(token), null);
      loop.execute(() -> transport.connect(replica.member.address(), listener).send(frame));
      return response.get();
    } finally {
      loop.close();
    }
  }

  private OrgledgerClient startCluster(int replicaCount) throws Exception {
    for (int index = 0; index < replicaCount; index++) {
      startReplica("127.0.0.1", "secret", OPEN_ACCESS);
    }
    View view = new View(replicas.stream().map(replica -> replica.member).toList());
    replicas.forEach(replica -> replica.view = view);
    OrgledgerClient client = createClient(replicas.get(0), "");
    for (ScriptedReplica replica : replicas) {
      waitUntilRoutedTo(client, findKey(replica), replica);
    }
    return client;
  }

  private ScriptedReplica startReplica(String host, String clusterName, ClientAccess access) {
    ScriptedReplica replica = new ScriptedReplica(replicas.size() + 1, host, clusterName, access);
    replicas.add(replica);
    return replica;
  }

  private OrgledgerClient createClient(ScriptedReplica seed, String token) {
    OrgledgerClient client =
        OrgledgerClient.newBuilder().addSeed(seed.member.address()).setToken(token).build();
    clients.add(client);
    return client;
  }

  private static void waitUntilRoutedTo(OrgledgerClient client, String key, ScriptedReplica replica)
      throws Exception {
    while (submitWrite(client, key, LONG_TIMEOUT).round() != replica.member.logId()) {
      Thread.sleep(5);
    }
  }

  private long findOwnerId(String key) {
    return replicas.get(0).view.getPlacement().findPreferredOwner(Text.computeHash(key)).logId();
  }

  private String findKey(ScriptedReplica owner) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "org-" + index)
        .filter(key -> findOwnerId(key) == owner.member.logId())
        .findFirst()
        .orElseThrow();
  }

  private static WriteResult<String> submitWrite(
      OrgledgerClient client, String key, Duration timeout) throws Exception {
    return client.submit(createWrite(key), timeout).get();
  }

  private static Write<String> createWrite(String key) {
    return Write.of(key, RequestId.random(), ECHO, key);
  }

  private static Command<String, String> createCommand(String name) {
    return Command.of(name, 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);
  }
}
