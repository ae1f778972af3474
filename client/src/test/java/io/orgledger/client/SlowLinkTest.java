package io.orgledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Query;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.tcp.ClientAccess;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowLinkTest {
  private static final Query<String, String> READ =
      Query.of("read", 1, Codec.STRING, Codec.STRING, (view, input) -> input);
  private static final ClientAccess ACCESS =
      new ClientAccess(null, null, request -> ClientAccess.Level.API);
  private static final int CHUNK_BYTES = 4096;

  private final ScriptedReplica slow = new ScriptedReplica(1, "127.0.0.1", "a", ACCESS);
  private final ScriptedReplica seed = new ScriptedReplica(2, "127.0.0.1", "a", ACCESS);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean isResponseSent;
  private volatile boolean isReadRepeated;

  @Test
  void doesNotRepeatReadWhoseResponseIsInTransit() throws Exception {
    ByteString result = ByteString.copyFromUtf8("x".repeat(200 * CHUNK_BYTES));
    slow.handler =
        (request, callback) -> {
          isResponseSent = !request.getInput().isEmpty();
          callback.accept(
              slow.createSuccess(
                  isResponseSent ? request.toBuilder().setInput(result).build() : request));
        };
    seed.handler =
        (request, callback) -> {
          isReadRepeated = isResponseSent;
          callback.accept(seed.createSuccess(request));
        };
    try (var proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      threads.submit(() -> forwardSlowly(proxy));
      slow.view =
          new View(
              List.of(
                  new Member(
                      1, "slow", 1, "127.0.0.1:" + proxy.getLocalPort(), Member.State.JOINED)));
      seed.view = slow.view;
      try (var client = OrgledgerClient.newBuilder().addSeed(seed.member.address()).build()) {
        while (client.query("acme", READ, "").get().round() != slow.member.logId()) {
          Thread.sleep(10);
        }

        String value = client.query("acme", READ, "large").get().requireValue();

        assertThat(isReadRepeated).isFalse();
        assertThat(value).hasSize(result.size());
      }
    } finally {
      threads.shutdownNow();
      slow.loop.close();
      seed.loop.close();
    }
  }

  private Void forwardSlowly(ServerSocket proxy) throws Exception {
    int port = Integer.parseInt(slow.member.address().split(":")[1]);
    try (Socket client = proxy.accept();
        var replica = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client.setTcpNoDelay(true);
      threads.submit(() -> client.getInputStream().transferTo(replica.getOutputStream()));
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int length; (length = replica.getInputStream().read(chunk)) > 0; ) {
        client.getOutputStream().write(chunk, 0, length);
        Thread.sleep(10);
      }
    }
    return null;
  }
}
