package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.KeyAnnouncement;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.tcp.ClientAccess.Level;
import io.vertx.core.Promise;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Only a process that can write to the bucket is a peer. */
@Timeout(30)
class PeerKeysTest {
  private static final String FAILURE = "connection failure";
  private static final PeerMessage MESSAGE = PeerMessage.newBuilder().setSequence(1).build();

  private final NavigableMap<String, Found> bucket = new ConcurrentSkipListMap<>();
  private final List<Peer> peers = new ArrayList<>();
  private ClusterRecord cluster = ClusterRecord.getDefaultInstance();

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.loop.close());
  }

  @Test
  void exchangesNothingWithAProcessThatCanOnlyRead() throws Exception {
    Peer replica = new Peer(/* canWrite= */ true);
    Peer reader = new Peer(/* canWrite= */ false);

    reader.sendMessage(replica);
    assertThat(reader.events.take()).isEqualTo(FAILURE);
    replica.sendMessage(reader);
    assertThat(replica.events.take()).isEqualTo(FAILURE);

    assertThat(replica.events).isEmpty();
    assertThat(reader.events).doesNotContain(MESSAGE);
  }

  /** A suspected rotation delays the yield of a replica in a partition. */
  @Test
  void suspectsRotationAfterRefusalButNotAfterInterruptedHandshake() throws Exception {
    Peer replica = new Peer(/* canWrite= */ true);
    Peer reader = new Peer(/* canWrite= */ false);
    byte[] challenge =
        HandshakeChallenge.newBuilder()
            .setProtocolVersion(Handshake.PROTOCOL_VERSION)
            .setNonce(SecretProof.createAcceptorNonce())
            .setPublicKey(replica.keys.getIdentity().publicKey)
            .setOffersTls(true)
            .build()
            .toByteArray();
    var checksum = new CRC32C();
    checksum.update(challenge);

    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      replica.loop.execute(
          () -> replica.network.send("127.0.0.1:" + server.getLocalPort(), MESSAGE));
      try (Socket socket = server.accept()) {
        var output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(challenge.length);
        output.write(challenge);
        output.writeInt((int) checksum.getValue());
        var input = new DataInputStream(socket.getInputStream());
        assertThat(HandshakeProof.parseFrom(input.readNBytes(input.readInt())).getRequestsTls())
            .isTrue();
      }
    }

    assertThat(replica.events.take()).isEqualTo(FAILURE);
    assertThat(replica.keys.isRotating()).isFalse();
    replica.sendMessage(reader);
    assertThat(replica.events.take()).isEqualTo(FAILURE);
    assertThat(replica.keys.isRotating()).isTrue();
  }

  @Test
  void opensATestConnectionThatCarriesNoMessage() throws Exception {
    Peer first = new Peer(true);
    Peer second = new Peer(true);

    while (!waitForTestConnection(first, second)) {
      assertThat(first.events).isEmpty();
    }

    assertThat(second.events).isEmpty();
  }

  /** Returns false if the connection may have been closed before its handshake. */
  private static boolean waitForTestConnection(Peer source, Peer target) throws Exception {
    var hasConnected = new CompletableFuture<BooleanSupplier>();
    source.loop.execute(
        () ->
            hasConnected.complete(
                source.network.openTestConnection("127.0.0.1:" + target.network.getPort())));
    for (int count = 0; count < 100 && !hasConnected.get().getAsBoolean(); count++) {
      Thread.sleep(10);
    }
    return hasConnected.get().getAsBoolean();
  }

  @Test
  void refusesACopiedPublicKeyAndASharedSecret() throws Exception {
    Peer replica = new Peer(true);
    Peer other = new Peer(true);
    ByteString token = ByteString.copyFromUtf8("token");
    // The handshake is refused, so no request needs an engine.
    replica.network.serveClients(null, new ClientAccess("token", null, request -> Level.API));

    for (ByteString key : List.of(other.keys.getIdentity().publicKey, ByteString.EMPTY)) {
      CompletableFuture<Object> outcome = new CompletableFuture<>();
      Handshake.Initiator initiator =
          socket -> {
            socket.setFrameHandler(
                frame ->
                    SecretProof.sendProof(
                            socket,
                            HandshakeChallenge.parseFrom(frame),
                            HandshakeProof.newBuilder().setPublicKey(key),
                            token)
                        .onComplete(outcome::complete, e -> outcome.complete(e.getMessage())));
            return Promise.<Long>promise().future();
          };
      new Transport(other.loop, initiator, null, new MemoryBudget(320 << 20))
          .connect("127.0.0.1:" + replica.network.getPort(), new IgnoringListener());

      assertThat(outcome.get())
          .asString()
          .startsWith(key.isEmpty() ? "unknown peer key" : "both replicas support TLS");
    }
  }

  @Test
  @ExpectedFailure(message = "first event after the revocation")
  void refusesAProcessThatCanNoLongerWrite() throws Exception {
    Peer revoked = new Peer(/* canWrite= */ true);
    revoked.canWrite = false;
    Peer replica = new Peer(/* canWrite= */ true);

    // A handshake can also fail before the replica has read the key.
    Object event = null;
    for (int attempt = 0; attempt < 100 && !MESSAGE.equals(event); attempt++) {
      revoked.sendMessage(replica);
      do {
        event = replica.events.poll(10, MILLISECONDS);
      } while (event == null && revoked.events.poll() == null);
    }

    assertThat(event).as("first event after the revocation").isNotEqualTo(MESSAGE);
  }

  @Test
  void rotationEndsTheAccessOfAProcessThatCanNoLongerWrite() throws Exception {
    Peer first = new Peer(true);
    Peer second = new Peer(true);
    Peer revoked = new Peer(true);
    waitUntilDelivered(second, first);
    waitUntilDelivered(revoked, first);
    ByteString oldKey = second.keys.getIdentity().publicKey;

    revoked.canWrite = false;
    bucket.put(
        ObjectNames.CLUSTER,
        new Found(
            ObjectFormat.CLUSTER.encode(ClusterRecord.newBuilder().setPeerKeyEpoch(7).build()),
            "rotated"));
    first.loop.getNetworkContext().runOnContext(unused -> first.keys.requestRefresh());

    assertThat(revoked.events.take()).as("the open connection is closed").isEqualTo(FAILURE);
    for (int attempt = 0; attempt < 3; attempt++) {
      revoked.sendMessage(first);
      assertThat(revoked.events.take()).isEqualTo(FAILURE);
    }
    assertThat(first.events).doesNotContain(MESSAGE);
    long startNanos = System.nanoTime();
    waitUntilDelivered(second, first);
    assertThat(System.nanoTime() - startNanos).as("not by the poll").isLessThan(5_000_000_000L);
    assertThat(second.keys.getIdentity().publicKey).isNotEqualTo(oldKey);
  }

  @Test
  void publishesADeletedKeyAgainAndDeletesItOnClose() throws Exception {
    Peer first = new Peer(true);
    Peer second = new Peer(true);
    bucket.clear();

    waitUntilDelivered(first, second);
    assertThat(bucket).hasSize(2);
    first.network.close();

    assertThat(bucket).containsOnlyKeys(second.keys.getIdentity().getObjectName());
  }

  @Test
  void replacesADamagedKey() throws Exception {
    Peer first = new Peer(true);
    Peer second = new Peer(true);
    bucket.replaceAll((name, stored) -> new Found(stored.body().substring(1), "damaged"));

    waitUntilDelivered(first, second);

    assertThat(bucket.get(first.keys.getIdentity().getObjectName()).body())
        .isEqualTo(first.keys.getIdentity().encodeObject());
  }

  @Test
  void listsTheKeysOfALargeFleet() throws Exception {
    raiseFeatureLevel();
    Peer joiner = new Peer(true);
    joiner.waitUntilListed();
    joiner.hasListed = false;
    Peer member = new Peer(true);
    Peer reader = new Peer(/* canWrite= */ false);

    // A slow machine may need several windows.
    while (!joiner.hasListed && peers.size() < 4 * PeerKeyListing.READS_PER_LISTING) {
      waitUntilDelivered(joiner, new Peer(true));
    }
    waitUntilDelivered(joiner, member);

    assertThat(joiner.readNames).doesNotContain(member.keys.getIdentity().getObjectName());
    reader.sendMessage(joiner);
    assertThat(reader.events.take()).isEqualTo(FAILURE);
    assertThat(joiner.events).doesNotContain(MESSAGE);
  }

  @Test
  void connectsProcessesOfBothFeatureLevels() throws Exception {
    Peer earlier = new Peer(true);
    raiseFeatureLevel();
    Peer later = new Peer(true);

    waitUntilDelivered(earlier, later);
    waitUntilDelivered(later, earlier);

    PeerIdentity identity = later.keys.getIdentity();
    assertThat(identity.publicKey).isEqualTo(PeerTls.hashCertificate(identity.tls.certificate));
    assertThat(earlier.keys.getIdentity().publicKey.size())
        .isEqualTo(PeerIdentity.PUBLIC_KEY_BYTES);
  }

  @Test
  void acceptsTheKeyThatGossipHasAnnounced() throws Exception {
    raiseFeatureLevel();
    Peer member = new Peer(true);
    member.waitUntilListed();
    Peer joiner = new Peer(true);
    Peer neighbor = new Peer(true);

    deliverMessage(joiner, neighbor, createGossip("joiner:1", "joiner:1"));
    deliverMessage(neighbor, member, createGossip("neighbor:1", "joiner:1"));
    waitUntilDelivered(joiner, member);

    assertThat(member.readNames).doesNotContain(joiner.keys.getIdentity().getObjectName());
  }

  @ParameterizedTest
  @EnumSource(names = {"GOSSIP", "SYNC_RESPONSE"})
  void passesOnEachRecentKeyOnceWithAnyUpdates(MemberUpdates.Kind kind) throws Exception {
    raiseFeatureLevel();
    Peer member = new Peer(true);
    member.waitUntilListed();
    Peer joiner = new Peer(true);
    Peer neighbor = new Peer(true);
    PeerMessage updates =
        PeerMessage.newBuilder().setUpdates(MemberUpdates.newBuilder().setKind(kind)).build();
    deliverMessage(joiner, neighbor, createGossip("joiner:1", "joiner:1"));

    assertThat(deliverMessage(neighbor, member, updates).getKeyAnnouncementsList()).hasSize(1);
    assertThat(deliverMessage(neighbor, member, updates).getKeyAnnouncementsList()).isEmpty();

    waitUntilDelivered(joiner, member);
    assertThat(member.readNames).doesNotContain(joiner.keys.getIdentity().getObjectName());
  }

  @Test
  void passesOnAKeyThatItHasHadToRead() throws Exception {
    raiseFeatureLevel();
    Peer neighbor = new Peer(true);
    Peer member = new Peer(true);
    neighbor.waitUntilListed();
    member.waitUntilListed();
    Peer joiner = new Peer(true);

    waitUntilDelivered(joiner, neighbor);
    deliverMessage(neighbor, member, createGossip("neighbor:1", "other:1"));

    waitUntilDelivered(joiner, member);
    assertThat(member.readNames).doesNotContain(joiner.keys.getIdentity().getObjectName());
  }

  @Test
  void readsNoKeyThatWasPublishedBeforeItsStart() throws Exception {
    raiseFeatureLevel();
    Peer member = new Peer(true);
    Peer joiner = new Peer(true);
    joiner.waitUntilListed();

    waitUntilDelivered(joiner, member);

    assertThat(joiner.readNames).doesNotContain(member.keys.getIdentity().getObjectName());
  }

  @ParameterizedTest
  @CsvSource({"7, false", "0, true"})
  void ignoresAnAnnouncementOfAnotherEpochOrThroughARelay(long epoch, boolean relayed)
      throws Exception {
    raiseFeatureLevel();
    Peer sender = new Peer(true);
    Peer member = new Peer(true);
    Peer reader = new Peer(/* canWrite= */ false);
    KeyAnnouncement.Builder announcement =
        KeyAnnouncement.newBuilder()
            .setAddress("reader:1")
            .setEpoch(epoch)
            .setCertificateHash(reader.keys.getIdentity().publicKey);

    deliverMessage(
        sender,
        member,
        PeerMessage.newBuilder().setRelayed(relayed).addKeyAnnouncements(announcement).build());

    PeerMessage passedOn = deliverMessage(member, sender, createGossip("member:1", "reader:1"));
    assertThat(passedOn.getKeyAnnouncementsList()).isEmpty();
    reader.sendMessage(member);
    assertThat(reader.events.take()).isEqualTo(FAILURE);
    assertThat(member.events).doesNotContain(MESSAGE);
  }

  private static PeerMessage createGossip(String senderAddress, String standbyAddress) {
    MemberRecord.Builder standby =
        MemberRecord.newBuilder().setAddress(standbyAddress).setState(MemberRecord.State.STANDBY);
    return PeerMessage.newBuilder()
        .setSender(MemberRecord.newBuilder().setAddress(senderAddress))
        .setUpdates(MemberUpdates.newBuilder().addMembers(standby))
        .build();
  }

  /** Returns {@code message} as it has arrived. */
  private static PeerMessage deliverMessage(Peer sender, Peer receiver, PeerMessage message)
      throws InterruptedException {
    sender.sendMessage(receiver, message);
    while (true) {
      if (receiver.events.poll(10, MILLISECONDS) instanceof PeerMessage received) {
        return received;
      }
      if (sender.events.remove(FAILURE)) {
        sender.sendMessage(receiver, message);
      }
    }
  }

  private void raiseFeatureLevel() {
    cluster = ClusterRecord.newBuilder().setFeatureLevel(3).build();
  }

  private static void waitUntilDelivered(Peer sender, Peer receiver) throws Exception {
    sender.sendMessage(receiver);
    while (!receiver.events.remove(MESSAGE)) {
      if (sender.events.poll(10, MILLISECONDS) != null) {
        sender.sendMessage(receiver);
      }
    }
  }

  private static final class IgnoringListener implements Connection.Listener<byte[]> {
    @Override
    public byte[] decodeFrame(byte[] frame) {
      return frame;
    }

    @Override
    public void onMessage(byte[] message) {}

    @Override
    public void onClosed(Connection.CloseCause cause, String reason) {}
  }

  /** A process whose puts, while it cannot write, are reported as accepted and have no effect. */
  private final class Peer implements Network.Listener, ObjectStore {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final EventLoop loop = new EventLoop(Throwable::printStackTrace, true);
    final ObjectStore store = new InMemoryObjectStore(bucket, loop, 1000);
    final PeerKeys keys;
    final TcpNetwork network;
    final Set<String> readNames = ConcurrentHashMap.newKeySet();
    volatile boolean canWrite;
    volatile boolean hasListed;

    Peer(boolean canWrite) {
      this.canWrite = canWrite;
      peers.add(this);
      keys = PeerKeys.publish(loop, this, cluster, BlockingShard.DEFAULT_RETRY_TIMEOUT);
      network =
          TcpNetwork.bind(
              loop, "127.0.0.1:0", keys, null, new Metrics(), new MemoryBudget(320 << 20));
      network.setListener(this);
    }

    void waitUntilListed() throws InterruptedException {
      while (!hasListed) {
        Thread.sleep(1);
      }
    }

    void sendMessage(Peer target) {
      sendMessage(target, MESSAGE);
    }

    void sendMessage(Peer target, PeerMessage message) {
      loop.execute(() -> network.send("127.0.0.1:" + target.network.getPort(), message));
    }

    @Override
    public void onMessage(PeerMessage message) {
      events.add(message);
    }

    @Override
    public void onConnectionFailure(String address, boolean refused) {
      events.add(FAILURE);
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      readNames.add(request.name());
      store.get(request, callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      if (canWrite) {
        store.put(name, body, condition, callback);
      } else {
        loop.execute(() -> callback.accept(new Accepted("ignored")));
      }
    }

    @Override
    public void list(String prefix, String continuationToken, Consumer<ListResult> callback) {
      store.list(prefix, continuationToken, callback.andThen(result -> hasListed = true));
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      store.delete(names, callback);
    }
  }
}
