package io.orgledger.internal.tcp;

import static io.orgledger.internal.tcp.TestPeer.createMessage;
import static io.orgledger.internal.tcp.TestPeer.encodeFrame;
import static io.orgledger.internal.tcp.TestPeer.readFrame;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslProvider;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.HandshakeResult;
import io.orgledger.internal.proto.PeerKeyRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.TestPeer.Failure;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers use TLS, and only a replica of release 0.2.0 below feature level 3 may do without it. */
@Timeout(30)
class HandshakeTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private static final int MESSAGE_BYTES = 4_000;

  private final NavigableMap<String, Found> bucket = new ConcurrentSkipListMap<>();
  private final List<TestPeer> peers = new ArrayList<>();
  private final TestPeer sender = createPeer(PeerTls.DEFAULT_PROVIDER);
  private final TestPeer receiver = createPeer(PeerTls.DEFAULT_PROVIDER);

  /** The reasons for which the connections of {@link #connectWithoutTls} have closed. */
  private final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.loop.close());
    peers.forEach(peer -> assertThat(peer.fatalErrors).isEmpty());
  }

  @Test
  void encryptsPayloadWithoutCertificate() throws Exception {
    List<String> proxiedHex = new CopyOnWriteArrayList<>();
    String proxyAddress =
        receiver.startProxy(
            new CopyOnWriteArrayList<>(),
            bytes -> {
              proxiedHex.add(HexFormat.of().formatHex(bytes.getBytes()));
              return bytes;
            });

    sender.sendMessages(proxyAddress, List.of(createMessage(400)));

    assertThat(receiver.events.take()).isEqualTo(createMessage(400));
    assertThat(String.join("", proxiedHex)).doesNotContain("00".repeat(16));
  }

  @Test
  void connectsPeersWithAndWithoutTheNativeLibrary() throws Exception {
    TestPeer portable = createPeer(SslProvider.JDK);

    sender.sendMessages(portable.address, List.of(createMessage(1 << 20)));
    portable.sendMessages(receiver.address, List.of(createMessage(1 << 20)));

    assertThat(portable.events.take()).isEqualTo(createMessage(1 << 20));
    assertThat(receiver.events.take()).isEqualTo(createMessage(1 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACertificateOtherThanThePublishedOne(boolean isInitiator) throws Exception {
    for (SslProvider provider : List.of(PeerTls.DEFAULT_PROVIDER, SslProvider.JDK)) {
      TestPeer verifier = createPeer(provider);
      TestPeer impostor = createPeer(provider);
      publishRecord(impostor, receiver.keys.getIdentity().tls.certificate);
      TestPeer initiator = isInitiator ? impostor : verifier;
      TestPeer acceptor = isInitiator ? verifier : impostor;

      initiator.sendMessages(acceptor.address, List.of(createMessage(1)));

      assertThat(initiator.events.take()).isEqualTo(new Failure(acceptor.address, false));
      assertThat(acceptor.events).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAMessageThatAProxyReplaces(boolean usesTls) throws Exception {
    // Zero bytes are an empty frame, with a valid checksum and the length of a MAC.
    sendThroughProxy(usesTls, bytes -> Buffer.buffer(new byte[20]));

    waitForClose(usesTls);
    assertThat(receiver.events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAMessageThatAProxyDamages(boolean usesTls) throws Exception {
    // In plaintext, this change leaves the message well formed.
    sendThroughProxy(usesTls, bytes -> bytes.setByte(2_000, (byte) ~bytes.getByte(2_000)));

    waitForClose(usesTls);
    assertThat(receiver.events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAMessageThatAProxyReplays(boolean usesTls) throws Exception {
    AtomicBoolean isReplaying = new AtomicBoolean();
    Buffer recorded = Buffer.buffer();
    String proxyAddress =
        receiver.startProxy(
            new CopyOnWriteArrayList<>(),
            bytes -> {
              if (isReplaying.get() && bytes.length() > Integer.BYTES) {
                recorded.appendBuffer(bytes);
                return bytes.copy().appendBuffer(recorded);
              }
              return bytes;
            });
    Connection<byte[]> connection = usesTls ? null : connectWithoutTls(proxyAddress);
    for (int size = 1; size <= 2; size++) {
      sendMessage(connection, proxyAddress, size);
      assertThat(receiver.events.take()).isEqualTo(createMessage(size));
      isReplaying.set(true);
    }

    waitForClose(usesTls);
    assertThat(receiver.events).isEmpty();
  }

  @Test
  void rejectsPlaintextThatAProxyInsertsBeforeTls() throws Exception {
    AtomicBoolean isProof = new AtomicBoolean(true);
    // A frame that the first four encrypted bytes would complete to a well-formed message.
    byte[] inserted = HexFormat.of().parseHex("00000007ba3e04");
    String proxyAddress =
        receiver.startProxy(
            new CopyOnWriteArrayList<>(),
            bytes -> isProof.getAndSet(false) ? bytes.copy().appendBytes(inserted) : bytes);

    sender.sendMessages(proxyAddress, List.of(createMessage(1)));

    assertThat(sender.events.take()).isEqualTo(new Failure(proxyAddress, false));
    assertThat(receiver.events.poll(200, MILLISECONDS)).isNull();
  }

  @Test
  void refusesAHandshakeWhoseTlsOfferAProxyRemoves() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
      sender.sendMessages("127.0.0.1:" + proxy.getLocalPort(), List.of(createMessage(1)));
      try (Socket inbound = proxy.accept();
          Socket outbound = new Socket(LOOPBACK, receiver.network.getPort())) {
        var challenge = HandshakeChallenge.parseFrom(readFrame(outbound)).toBuilder();
        inbound.getOutputStream().write(encodeFrame(challenge.clearOffersTls().build()));
        outbound.getOutputStream().write(encodeFrame(HandshakeProof.parseFrom(readFrame(inbound))));

        assertThat(HandshakeResult.parseFrom(readFrame(outbound)).getError())
            .contains("the offer was removed");
      }
    }
  }

  @Test
  void endsAndRefusesPlaintextAtFeatureLevel3() throws Exception {
    sendMessage(connectWithoutTls(receiver.address), receiver.address, 1);
    assertThat(receiver.events.take()).isEqualTo(createMessage(1));
    TestPeer upgraded = createPeer(PeerTls.DEFAULT_PROVIDER);
    upgraded.sendMessages(receiver.address, List.of(createMessage(2)));
    assertThat(receiver.events.take()).isEqualTo(createMessage(2));

    raiseFeatureLevel(receiver);

    assertThat(closeReasons.take()).isEqualTo("closed by the other side");
    sendMessage(connectWithoutTls(receiver.address), receiver.address, 3);
    assertThat(closeReasons.take()).isEqualTo(PeerKeys.TLS_REQUIRED);
    assertThat(receiver.events).isEmpty();
    assertThat(upgraded.events).as("failures of the connection with TLS").isEmpty();
  }

  @Test
  void sendsNothingToAServerWithoutTlsAtFeatureLevel3() throws Exception {
    raiseFeatureLevel(sender);
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        Socket socket = acceptWithoutTls(server, SecretProof.createAcceptorNonce())) {
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void sendsNothingToAServerThatDoesNotProveTheSecret() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        Socket socket = acceptWithoutTls(server, SecretProof.createAcceptorNonce())) {
      readFrame(socket);
      var result = HandshakeResult.newBuilder().setMac(ByteString.copyFrom(new byte[32]));
      socket.getOutputStream().write(encodeFrame(result.build()));

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void refusesReleasesWithoutFrameMacs() throws Exception {
    ByteString nonce = ByteString.copyFrom(new byte[16]);
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        Socket socket = acceptWithoutTls(server, nonce)) {
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    try (Socket socket = new Socket(LOOPBACK, receiver.network.getPort())) {
      readFrame(socket);
      socket
          .getOutputStream()
          .write(encodeFrame(HandshakeProof.newBuilder().setNonce(nonce).build()));

      assertThat(HandshakeResult.parseFrom(readFrame(socket)).getError())
          .startsWith("releases before 0.2.0 are not supported");
    }
  }

  private TestPeer createPeer(SslProvider provider) {
    TestPeer peer = new TestPeer(bucket, null, /* separateIoThreads= */ false, provider);
    peers.add(peer);
    return peer;
  }

  private void publishRecord(TestPeer peer, ByteString certificate) {
    PeerIdentity identity = peer.keys.getIdentity();
    var record =
        PeerKeyRecord.newBuilder().setPublicKey(identity.publicKey).setCertificate(certificate);
    bucket.put(
        identity.getObjectName(), new Found(ObjectFormat.PEER_KEY.encode(record.build()), "test"));
  }

  private void raiseFeatureLevel(TestPeer peer) throws InterruptedException {
    ClusterRecord record = ClusterRecord.newBuilder().setFeatureLevel(3).build();
    bucket.put(ObjectNames.CLUSTER, new Found(ObjectFormat.CLUSTER.encode(record), "raised"));
    peer.loop.getNetworkContext().runOnContext(unused -> peer.keys.requestRefresh());
    while (!peer.keys.getClusterRecord().equals(record)) {
      Thread.sleep(1);
    }
  }

  /** Sends the challenge of an earlier release to {@link #sender}. */
  private Socket acceptWithoutTls(ServerSocket server, ByteString nonce) throws IOException {
    sender.sendMessages("127.0.0.1:" + server.getLocalPort(), List.of(createMessage(1)));
    Socket socket = server.accept();
    var challenge =
        HandshakeChallenge.newBuilder()
            .setProtocolVersion(Handshake.PROTOCOL_VERSION)
            .setNonce(nonce)
            .setPublicKey(receiver.keys.getIdentity().publicKey);
    socket.getOutputStream().write(encodeFrame(challenge.build()));
    return socket;
  }

  /** Connects with the key of {@link #sender}, as release 0.2.0 does. */
  private Connection<byte[]> connectWithoutTls(String address) throws IOException {
    publishRecord(sender, ByteString.EMPTY);
    PeerIdentity identity = sender.keys.getIdentity();
    ByteString secret = identity.getSharedSecret(receiver.keys.getIdentity().publicKey);
    Handshake.Initiator initiator =
        socket -> {
          Future<HandshakeChallenge> received =
              socket.readHandshakeFrame(HandshakeChallenge.parser());
          var proof = HandshakeProof.newBuilder().setPublicKey(identity.publicKey);
          return received.compose(
              challenge -> SecretProof.sendProof(socket, challenge, proof, secret));
        };
    return new Transport(sender.loop, initiator, null, new MemoryBudget(320 << 20))
        .connect(
            address,
            new Connection.Listener<>() {
              @Override
              public byte[] decodeFrame(byte[] frame) {
                return frame;
              }

              @Override
              public void onMessage(byte[] message) {}

              @Override
              public void onClosed(CloseCause cause, String reason) {
                closeReasons.add(reason);
              }
            });
  }

  /** Uses the sender's own connection, with TLS, if {@code connection} is null. */
  private void sendMessage(Connection<byte[]> connection, String address, int size) {
    if (connection == null) {
      sender.sendMessages(address, List.of(createMessage(size)));
    } else {
      sender.loop.execute(() -> connection.send(createMessage(size)));
    }
  }

  /** Sends one message, and applies {@code change} to the write that has it. */
  private void sendThroughProxy(boolean usesTls, UnaryOperator<Buffer> change) throws Exception {
    AtomicBoolean isConnected = new AtomicBoolean();
    Buffer pending = Buffer.buffer();
    String proxyAddress =
        receiver.startProxy(
            new CopyOnWriteArrayList<>(),
            bytes -> {
              if (!isConnected.get()) {
                return bytes;
              }
              // One write may arrive in several reads.
              pending.appendBuffer(bytes);
              return pending.length() < MESSAGE_BYTES ? Buffer.buffer() : change.apply(pending);
            });
    Connection<byte[]> connection = usesTls ? null : connectWithoutTls(proxyAddress);
    sendMessage(connection, proxyAddress, 1);
    assertThat(receiver.events.take()).isEqualTo(createMessage(1));
    isConnected.set(true);
    sendMessage(connection, proxyAddress, MESSAGE_BYTES);
  }

  private void waitForClose(boolean usesTls) throws InterruptedException {
    if (usesTls) {
      assertThat(sender.events.take()).isInstanceOf(Failure.class);
    } else {
      assertThat(closeReasons.take()).isNotEmpty();
    }
  }
}
