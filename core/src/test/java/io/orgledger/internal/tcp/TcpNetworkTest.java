package io.orgledger.internal.tcp;

import static io.orgledger.internal.tcp.TestPeer.createMessage;
import static io.orgledger.internal.tcp.TestPeer.readFrame;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.TlsSettings;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.harness.FreePorts;
import io.orgledger.harness.LinkProxies;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Ping;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.tcp.TestPeer.Failure;
import io.vertx.core.net.NetSocket;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
@Tag("slow")
class TcpNetworkTest {

  private final NavigableMap<String, Found> bucket = new TreeMap<>();
  private final List<TestPeer> peers = new ArrayList<>();

  private TestPeer createPeer(
      NavigableMap<String, Found> objects, TlsSettings tls, boolean separateIoThreads) {
    TestPeer peer = new TestPeer(objects, tls, separateIoThreads, PeerTls.DEFAULT_PROVIDER);
    peers.add(peer);
    return peer;
  }

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.loop.close());
    peers.forEach(peer -> assertThat(peer.fatalErrors).isEmpty());
  }

  @Test
  void deliversPingAheadOfQueuedTasks() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.getDefaultInstance()).build();
    receiver.loop.execute(
        () -> {
          // Without the ping, this batch takes 20 s.
          for (int index = 0; index < 20_000; index++) {
            receiver.loop.execute(
                () -> LockSupport.parkNanos(receiver.events.isEmpty() ? 1_000_000 : 0));
          }
          receiver.loop.execute(() -> receiver.events.add("end of batch"));
          sender.sendMessages(receiver.address, List.of(ping));
        });

    assertThat(receiver.events.take()).isEqualTo(ping);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversSmallMessagesInOrderAndAheadOfQueuedLargeOnes(boolean separateIoThreads)
      throws Exception {
    TestPeer sender = createPeer(bucket, null, separateIoThreads);
    TestPeer receiver = createPeer(bucket, null, separateIoThreads);
    List<PeerMessage> messages =
        new ArrayList<>(List.of(PeerMessage.getDefaultInstance(), createMessage(20 << 20)));
    for (int size = 0; size < 2_000; size++) {
      messages.add(createMessage(size));
    }
    sender.sendMessages(receiver.address, List.copyOf(messages));

    messages.add(messages.remove(1));
    for (PeerMessage message : messages) {
      assertThat(receiver.events.take().equals(message)).isTrue();
    }
  }

  @Test
  void deliversQueuedMessagesBeforeClosingAndThenRefusesConnections() throws Exception {
    TestPeer draining = createPeer(bucket, null, false);
    TestPeer other = createPeer(bucket, null, false);
    other.sendMessages(draining.address, List.of(createMessage(1)));
    draining.events.take();
    draining.sendMessages(other.address, List.of(createMessage(4 << 20)));
    draining.network.close();
    draining.loop.close();

    assertThat(List.of(other.events.take(), other.events.take()))
        .containsExactlyInAnyOrder(createMessage(4 << 20), new Failure(draining.address, false));
    other.sendMessages(draining.address, List.of(createMessage(1)));
    assertThat(other.events.take()).isEqualTo(new Failure(draining.address, true));
  }

  @Test
  void answersOnlyOwnershipMessagesOfTheSameLogOverAnAcceptedConnection() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    TestPeer advertised = createPeer(bucket, null, false);
    PeerMessage relayed = createOwnershipMessage(3, 2).toBuilder().setRelayed(true).build();
    sender.sendMessages(receiver.address, List.of(createOwnershipMessage(1, 2), relayed));
    receiver.events.take();
    receiver.events.take();
    PeerMessage answer = createOwnershipMessage(2, 1);
    List<PeerMessage> others =
        List.of(
            createOwnershipMessage(2, 3),
            answer.toBuilder().setPing(Ping.getDefaultInstance()).build(),
            answer.toBuilder().setDestinationAddress(sender.address).build());

    receiver.sendMessages(advertised.address, List.of(answer));
    receiver.sendMessages(advertised.address, others);

    assertThat(sender.events.take()).isEqualTo(answer);
    assertThat(
            List.of(advertised.events.take(), advertised.events.take(), advertised.events.take()))
        .containsExactlyInAnyOrderElementsOf(others);
  }

  private static PeerMessage createOwnershipMessage(long senderLogId, long targetLogId) {
    return PeerMessage.newBuilder()
        .setSender(MemberRecord.newBuilder().setLogId(senderLogId))
        .setTargetLogId(targetLogId)
        .setOwnership(OwnershipMessage.getDefaultInstance())
        .build();
  }

  @Test
  void reportsTheLossOfAnAcceptedConnectionAndThenConnects() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    sender.sendMessages(receiver.address, List.of(createOwnershipMessage(1, 2)));
    receiver.events.take();
    receiver.sendMessages(sender.address, List.of(createOwnershipMessage(2, 1)));
    sender.events.take();

    sender.loop.close();

    assertThat(receiver.events.take()).isEqualTo(new Failure(sender.address, false));
    receiver.sendMessages(sender.address, List.of(createOwnershipMessage(2, 1)));
    assertThat(receiver.events.take()).isEqualTo(new Failure(sender.address, true));
  }

  @Test
  void sendsNoBareAcknowledgementBetweenFrequentMessages() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    List<Integer> writeSizes = new CopyOnWriteArrayList<>();
    String proxyAddress =
        receiver.startProxy(
            new CopyOnWriteArrayList<>(),
            bytes -> {
              writeSizes.add(bytes.length());
              return bytes;
            });

    for (int index = 0; index < 8; index++) {
      sender.sendMessages(proxyAddress, List.of(createOwnershipMessage(1, 2)));
      receiver.events.take();
      receiver.sendMessages(sender.address, List.of(createOwnershipMessage(2, 1)));
      sender.events.take();
      Thread.sleep(FrameSocket.TICK_MILLIS);
    }

    // A stall of this thread may cause a few.
    assertThat(writeSizes).filteredOn(size -> size == Integer.BYTES).hasSizeLessThan(4);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void carriesOneDirectionWhileALinkProxyHoldsTheOther() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    try (var links = new LinkProxies()) {
      int port = FreePorts.findPort();
      links.openPeerProxy("receiver", port, receiver.network.getPort());
      links.setProcess("sender", ProcessHandle.current());
      sender.sendMessages("127.0.0.1:" + port, List.of(createOwnershipMessage(1, 2)));
      receiver.events.take();

      links.holdMessages((from, to) -> to.equals("receiver"));
      // Longer than the timeout of an unacknowledged write.
      int messageCount = 12;
      for (int index = 0; index < messageCount; index++) {
        receiver.sendMessages(sender.address, List.of(createOwnershipMessage(2, 1)));
        assertThat(sender.events.take()).isEqualTo(createOwnershipMessage(2, 1));
        sender.sendMessages("127.0.0.1:" + port, List.of(createOwnershipMessage(1, 2)));
        assertThat(receiver.events.poll(FrameSocket.TICK_MILLIS, MILLISECONDS)).isNull();
      }
      links.restoreLinks();

      for (int index = 0; index < messageCount; index++) {
        assertThat(receiver.events.take()).isEqualTo(createOwnershipMessage(1, 2));
      }
    }
  }

  @Test
  void releasesPortBeforeCloseReturns() throws Exception {
    for (int count = 0; count < 20; count++) {
      TestPeer peer = createPeer(bucket, null, false);
      int port = peer.network.getPort();

      peer.network.close();

      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    }
  }

  @Test
  void deliversNothingFromAnotherBucket() throws Exception {
    TestPeer sender = createPeer(new TreeMap<>(), null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    sender.sendMessages(receiver.address, List.of(createMessage(1)));

    assertThat(sender.events.take()).isEqualTo(new Failure(receiver.address, false));
    assertThat(receiver.events).isEmpty();
  }

  @Test
  void closesAConnectionThatStartsALargeFrameBeforeAuthentication() throws Exception {
    TestPeer receiver = createPeer(bucket, null, false);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.network.getPort())) {
      readFrame(socket);
      new DataOutputStream(socket.getOutputStream()).writeInt(257);
      // Shorter than the handshake timeout, which would also close the connection.
      socket.setSoTimeout(4_000);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void replacesAStalledConnectionAndKeepsAHealthyOne() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    List<NetSocket> proxiedSockets = new CopyOnWriteArrayList<>();
    String proxyAddress = receiver.startProxy(proxiedSockets, UnaryOperator.identity());
    sender.sendMessages(receiver.address, List.of(createMessage(1)));
    sender.sendMessages(proxyAddress, List.of(createMessage(1)));
    receiver.events.take();
    receiver.events.take();
    // Lets the acknowledgements arrive, so the direct connection is older than the stall timeout.
    assertThat(sender.events.poll(2 * FrameSocket.TICK_MILLIS, MILLISECONDS)).isNull();

    proxiedSockets.get(0).handler(discarded -> {});
    sender.sendMessages(proxyAddress, List.of(createMessage(2)));
    assertThat(sender.events.take()).isEqualTo(new Failure(proxyAddress, false));
    sender.sendMessages(proxyAddress, List.of(createMessage(3)));

    assertThat(receiver.events.take()).isEqualTo(createMessage(3));
    assertThat(sender.events).isEmpty();
  }

  @Test
  void deliversSmallMessagesAndDropsResendsWhileLargeFrameWaits() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    MemoryBudget.Account input = getLargeInputAccount(receiver);
    MemoryBudget.Reservation otherFrames = input.createReservation();
    otherFrames.resize(receiver.memory.getWorkLimitBytes());
    PeerMessage large =
        createMessage(20 << 20).toBuilder()
            .mergeFrom(createOwnershipMessage(1, 2))
            .setOwnership(
                OwnershipMessage.newBuilder().addForwards(Forward.newBuilder().setForwardId(7)))
            .build();
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.getDefaultInstance()).build();
    sender.sendMessages(receiver.address, List.of(large, large));
    while (input.getRefusalCount() == 0) {
      Thread.sleep(1);
    }

    sender.sendMessages(receiver.address, List.of(ping, createOwnershipMessage(1, 2)));

    assertThat(receiver.events.poll(10_000, MILLISECONDS)).isEqualTo(ping);
    assertThat(receiver.events.take()).isEqualTo(createOwnershipMessage(1, 2));
    otherFrames.release();
    assertThat(receiver.events.take().equals(large)).isTrue();
    assertThat(getDroppedCount(sender)).isEqualTo(1);
  }

  @Test
  void sendsCloseReplyOnEstablishedConnection() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    List<NetSocket> proxiedSockets = new CopyOnWriteArrayList<>();
    String proxyAddress = receiver.startProxy(proxiedSockets, UnaryOperator.identity());
    sender.sendMessages(proxyAddress, List.of(createMessage(1)));
    receiver.events.take();
    int socketCount = proxiedSockets.size();
    PeerMessage.Builder reply = PeerMessage.newBuilder();
    reply
        .getOwnershipBuilder()
        .getStreamBuilder()
        .getCloseReplyBuilder()
        .addBatchesBuilder()
        .setRecords(ByteString.copyFrom(new byte[300_000]));

    sender.sendMessages(proxyAddress, List.of(reply.build()));

    assertThat(receiver.events.take().equals(reply.build())).isTrue();
    assertThat(proxiedSockets).hasSize(socketCount);
  }

  @Test
  void sendsBulkMessageOnEstablishedConnectionIfPortRefusesNewOnes() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    PeerMessage small = createOwnershipMessage(1, 2);
    PeerMessage bulk = createMessage(70_000).toBuilder().mergeFrom(small).build();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    String proxyAddress;
    Socket inbound;
    try (ServerSocket proxy = new ServerSocket(0, 1, loopback)) {
      proxyAddress = "127.0.0.1:" + proxy.getLocalPort();
      sender.sendMessages(proxyAddress, List.of(small));
      inbound = proxy.accept();
    }
    try (inbound;
        Socket outbound = new Socket(loopback, receiver.network.getPort())) {
      startCopy(inbound, outbound);
      startCopy(outbound, inbound);
      assertThat(receiver.events.take()).isEqualTo(small);

      sender.sendMessages(proxyAddress, List.of(bulk));
      assertThat(sender.events.take()).isEqualTo(new Failure(proxyAddress, false));
      sender.sendMessages(proxyAddress, List.of(bulk));

      assertThat(receiver.events.poll(10_000, MILLISECONDS)).isEqualTo(bulk);
    }
  }

  /** The thread ends when either socket is closed. */
  private static void startCopy(Socket source, Socket target) {
    new Thread(new FutureTask<>(() -> source.getInputStream().transferTo(target.getOutputStream())))
        .start();
  }

  private static MemoryBudget.Account getLargeInputAccount(TestPeer peer) {
    return peer.memory
        .getAccount("peer_input", MemoryBudget.Priority.RECLAIM)
        .getLargeItemAccount();
  }

  private static long getDroppedCount(TestPeer peer) throws Exception {
    CompletableFuture<Long> count = new CompletableFuture<>();
    peer.loop.execute(
        () -> count.complete(peer.metrics.getValues().get("peer_messages_dropped_total")));
    return count.get();
  }

  @Test
  void dropsMessagesPastTheMemoryBudget() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    sender
        .memory
        .getAccount("other", MemoryBudget.Priority.REQUEST)
        .createReservation()
        .resize(sender.memory.getWorkLimitBytes());
    PeerMessage large = createMessage(17 << 20);
    sender.sendMessages(receiver.address, List.of(large, large, large));

    assertThat(getDroppedCount(sender)).isEqualTo(1);
    receiver.events.take();
    receiver.events.take();
    sender.sendMessages(receiver.address, List.of(createMessage(1)));
    assertThat(receiver.events.take()).isEqualTo(createMessage(1));
  }

  @Test
  void readsALargeFrameOnlyOnceItsMemoryIsReserved() throws Exception {
    TestPeer sender = createPeer(bucket, null, false);
    TestPeer receiver = createPeer(bucket, null, false);
    MemoryBudget.Account input = getLargeInputAccount(receiver);
    MemoryBudget.Reservation otherFrames = input.createReservation();
    otherFrames.resize(receiver.memory.getWorkLimitBytes());
    PeerMessage large = createMessage(4 << 20);
    sender.sendMessages(receiver.address, List.of(large, large));
    while (input.getRefusalCount() == 0) {
      Thread.sleep(1);
    }
    assertThat(receiver.events).isEmpty();

    otherFrames.release();

    assertThat(receiver.events.take().equals(large)).isTrue();
    assertThat(receiver.events.take().equals(large)).isTrue();
    assertThat(input.getHeldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"secp256r1", "secp521r1"})
  void verifiesTheNameAndAuthorityOfACertificate(String curve, @TempDir Path directory)
      throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "replicas.test", curve);
    TlsSettings untrusting = TlsSettings.forReplica(files.certificate(), files.privateKey());
    TlsSettings tls = untrusting.withTrustedCertificates(files.certificate());
    TestPeer receiver = createPeer(bucket, tls, false);
    for (TlsSettings wrong :
        List.of(
            tls, tls.withServerName("other.test"), untrusting.withServerName("replicas.test"))) {
      TestPeer sender = createPeer(bucket, wrong, false);
      sender.sendMessages(receiver.address, List.of(createMessage(1)));
      assertThat(sender.events.take()).isEqualTo(new Failure(receiver.address, false));
    }
    TestPeer sender = createPeer(bucket, tls.withServerName("replicas.test"), false);
    sender.sendMessages(receiver.address, List.of(createMessage(1 << 20)));
    sender.network.close();

    assertThat(receiver.events.take()).isEqualTo(createMessage(1 << 20));
  }

  @Test
  void boundsIncompleteTlsHandshakesAndStillAcceptsPeer(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "replicas.test");
    TlsSettings tls =
        TlsSettings.forReplica(files.certificate(), files.privateKey())
            .withTrustedCertificates(files.certificate())
            .withServerName("replicas.test");
    TestPeer receiver = createPeer(bucket, tls, false);
    TestPeer sender = createPeer(bucket, tls, false);
    // A record of 16 KiB with all but four bytes of the longest ClientHello that BoringSSL takes.
    byte[] record = Arrays.copyOf(HexFormat.of().parseHex("160301400001004000"), 5 + (16 << 10));
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 700; index++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), receiver.network.getPort()));
        sockets.get(index).getOutputStream().write(record);
      }
      // Shorter than the handshake timeout, which would also close the connection.
      sockets.get(0).setSoTimeout(4_000);
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);

      sender.sendMessages(receiver.address, List.of(createMessage(1)));
      assertThat(receiver.events.take()).isEqualTo(createMessage(1));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    while (receiver.memory.getReservedBytes() > 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void namesTheAddressThatItCannotListenOn() {
    TestPeer peer = createPeer(bucket, null, false);
    TestPeer other = createPeer(bucket, null, false);

    assertThatThrownBy(
            () ->
                TcpNetwork.bind(
                    other.loop, peer.address, other.keys, null, new Metrics(), other.memory))
        .hasMessageContaining("cannot listen on " + peer.address);
    assertThat(bucket).containsOnlyKeys(peer.keys.getIdentity().getObjectName());
    assertThatThrownBy(() -> Transport.parseAddress("address", "localhost"))
        .hasMessageContaining("HOST:PORT");
    assertThat(Transport.parseAddress("address", "[::1]:7400").host()).isEqualTo("::1");
  }

  @Test
  @ExpectedFailure(message = "the message of a peer with TLS")
  void connectsPeersWhileTlsIsTurnedOn(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "replicas.test");
    TestPeer sender =
        createPeer(bucket, TlsSettings.forReplica(files.certificate(), files.privateKey()), false);
    TestPeer receiver = createPeer(bucket, null, false);

    sender.sendMessages(receiver.address, List.of(createMessage(1)));

    assertThat(receiver.events.poll(1_000, MILLISECONDS))
        .as("the message of a peer with TLS")
        .isEqualTo(createMessage(1));
  }
}
