package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.netty.handler.ssl.SslProvider;
import io.orgledger.api.TlsSettings;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetSocket;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;

/** A peer port on loopback, which queues the messages and failures that it reports. */
final class TestPeer implements Network.Listener {
  final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  final Metrics metrics = new Metrics();
  final MemoryBudget memory = new MemoryBudget(320 << 20);
  final EventLoop loop;
  final PeerKeys keys;
  final TcpNetwork network;
  final String address;

  record Failure(String address, boolean refused) {}

  TestPeer(
      NavigableMap<String, Found> objects,
      TlsSettings tls,
      boolean separateIoThreads,
      SslProvider provider) {
    loop = new EventLoop(fatalErrors::add, separateIoThreads);
    keys =
        PeerKeys.publish(
            loop,
            new InMemoryObjectStore(objects, loop::executeUrgently, 1000),
            ClusterRecord.getDefaultInstance(),
            BlockingShard.DEFAULT_RETRY_TIMEOUT,
            provider);
    network = TcpNetwork.bind(loop, "127.0.0.1:0", keys, tls, metrics, memory);
    network.setListener(this);
    address = "127.0.0.1:" + network.getPort();
  }

  void sendMessages(String target, List<PeerMessage> messages) {
    loop.execute(() -> messages.forEach(message -> network.send(target, message)));
  }

  @Override
  public void onMessage(PeerMessage message) {
    events.add(message);
  }

  @Override
  public void onConnectionFailure(String target, boolean refused) {
    events.add(new Failure(target, refused));
  }

  /** Returns the address of a proxy to this peer, which passes its input through {@code filter}. */
  String startProxy(List<NetSocket> proxiedSockets, UnaryOperator<Buffer> filter) {
    NetClient client = loop.getNetworkContext().owner().createNetClient();
    NetServer proxy = loop.getNetworkContext().owner().createNetServer();
    proxy.connectHandler(
        inbound -> {
          proxiedSockets.add(inbound.pause());
          client
              .connect(network.getPort(), "127.0.0.1")
              .onSuccess(
                  outbound -> {
                    outbound.handler(inbound::write).closeHandler(unused -> inbound.close());
                    inbound.handler(bytes -> outbound.write(filter.apply(bytes))).resume();
                  });
        });
    return "127.0.0.1:" + proxy.listen(0, "127.0.0.1").await().actualPort();
  }

  /** Uses an unknown field, so that a test does not depend on the membership messages. */
  static PeerMessage createMessage(int size) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[size]))
            .build();
    return PeerMessage.newBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build())
        .build();
  }

  /** Returns a frame of the handshake. */
  static byte[] encodeFrame(MessageLite message) {
    byte[] frame = message.toByteArray();
    return ByteBuffer.allocate(frame.length + 2 * Integer.BYTES)
        .putInt(frame.length)
        .put(frame)
        .put(new FrameTrailer.Checksum().computeTrailer(frame, 0, frame.length))
        .array();
  }

  /** Reads a frame of the handshake. */
  static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = input.readNBytes(input.readInt());
    input.skipNBytes(Integer.BYTES);
    return frame;
  }
}
