package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.management.OperatingSystemMXBean;
import io.orgledger.api.TlsSettings;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;

/**
 * Measures one replica that connects to 400 others in the same process, so each figure covers both
 * ends. The optional arguments are a PEM certificate for {@code replicas.test} and its key. Run it
 * on one core, with {@code -XX:TieredStopAtLevel=1 -Xms512m -Xmx512m -XX:+AlwaysPreTouch}.
 */
final class PeerLinkBenchmark implements Network.Listener {
  private static final int PEER_COUNT = 400;
  private static final int BYTES_PER_SIZE = 64 << 20;
  private static final int MAX_FRAME_COUNT = 40_000;

  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, false);
  private final NavigableMap<String, Found> bucket = new ConcurrentSkipListMap<>();
  private final Semaphore deliveries = new Semaphore(0);
  private final List<String> addresses = new ArrayList<>();

  public static void main(String[] args) throws Exception {
    new PeerLinkBenchmark()
        .run(
            args.length == 0
                ? null
                : new TlsSettings(
                    Path.of(args[0]), Path.of(args[1]), Path.of(args[0]), "replicas.test"));
  }

  private void run(TlsSettings tls) throws Exception {
    ByteString cluster = ObjectFormat.CLUSTER.encode(ClusterRecord.getDefaultInstance());
    bucket.put(ObjectNames.CLUSTER, new Found(cluster, "created"));
    long startNanos = getCpuNanos();
    TcpNetwork sender = openNetwork(tls);
    System.out.printf("start_ms=%d", (getCpuNanos() - startNanos) / 1_000_000);
    for (int index = 0; index < PEER_COUNT; index++) {
      addresses.add("127.0.0.1:" + openNetwork(tls).getPort());
    }
    System.out.printf(" first_handshake_ms=%.0f", sendFrames(sender, 0, 1, 1, 1) / 1_000);
    long heapBytes = getHeapBytes();
    long residentBytes = getResidentBytes();
    int restCount = PEER_COUNT - 1;
    System.out.printf(" handshake_us=%.0f", sendFrames(sender, 1, restCount, restCount, 1));
    System.out.printf(
        " heap_bytes=%d native_bytes=%d",
        (getHeapBytes() - heapBytes) / restCount, (getResidentBytes() - residentBytes) / restCount);
    for (int size : List.of(200, 2_000, 16_000, 1_000_000)) {
      int frameCount = Math.min(MAX_FRAME_COUNT, BYTES_PER_SIZE / size);
      int peerCount = size > 16_000 ? 1 : PEER_COUNT;
      sendFrames(sender, 0, peerCount, frameCount / 10, size);
      System.out.printf(
          " frame_%d_us=%.1f", size, sendFrames(sender, 0, peerCount, frameCount, size));
    }
    System.out.println();
    loop.close();
  }

  private TcpNetwork openNetwork(TlsSettings tls) {
    PeerKeys keys =
        PeerKeys.publish(
            loop,
            new InMemoryObjectStore(bucket, loop, 1000),
            ClusterRecord.getDefaultInstance(),
            BlockingShard.DEFAULT_RETRY_TIMEOUT);
    TcpNetwork network =
        TcpNetwork.bind(loop, "127.0.0.1:0", keys, tls, new Metrics(), new MemoryBudget(320 << 20));
    network.setListener(this);
    return network;
  }

  /**
   * Sends one frame at a time, to the peers in turn. Returns the CPU time of one, in microseconds.
   */
  private double sendFrames(
      TcpNetwork sender, int firstIndex, int peerCount, int frameCount, int size)
      throws InterruptedException {
    var field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[size]));
    PeerMessage message =
        PeerMessage.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field.build()).build())
            .build();
    long startNanos = getCpuNanos();
    for (int index = 0; index < frameCount; index++) {
      String address = addresses.get(firstIndex + index % peerCount);
      loop.execute(() -> sender.send(address, message));
      deliveries.acquire();
    }
    return (getCpuNanos() - startNanos) / 1e3 / frameCount;
  }

  @Override
  public void onMessage(PeerMessage message) {
    deliveries.release();
  }

  @Override
  public void onConnectionFailure(String address, boolean refused) {
    throw new IllegalStateException("the connection to " + address + " failed");
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long getHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long getResidentBytes() throws IOException {
    return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]) << 12;
  }
}
