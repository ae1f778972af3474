package io.orgledger.acceptance.soak;

import static io.orgledger.acceptance.workload.Session.printProgress;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.acceptance.workload.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;

/** Connections that send or read almost nothing for a while. */
record SlowClients(LoadBalancer balancer, String token) {
  private static final int MAX_CONNECTION_COUNT = 1500;
  private static final int MAX_HOLD_MILLIS = 15_000;
  private static final int RECEIVE_BUFFER_BYTES = 4096;

  /** Announces a large body, sends a part of it, and then nothing. */
  void stallUploads(Sampler sampler) {
    String head = formatHead("POST /v1/orgs/" + sampler.drawHeavyOrg() + "/transactions", 10 << 20);
    holdConnections(sampler, head + " ".repeat(sampler.drawSize("sent_bytes", 1 << 20)));
  }

  /** Sends pipelined reads of {@code path}, and reads no answer. */
  void ignoreAnswers(Sampler sampler, String path) {
    holdConnections(
        sampler, formatHead("GET " + path, 0).repeat(sampler.drawSize("pipelined", 20)));
  }

  private String formatHead(String methodAndPath, int contentLength) {
    return "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
        .formatted(methodAndPath, token, contentLength);
  }

  private void holdConnections(Sampler sampler, String text) {
    int connectionCount = sampler.drawSize("connections", MAX_CONNECTION_COUNT);
    int holdMillis = sampler.drawSize("hold_millis", MAX_HOLD_MILLIS);
    URI replica = balancer.selectReplica();
    ByteBuffer bytes = UTF_8.encode(text);
    List<SocketChannel> channels = new ArrayList<>();
    try {
      for (int index = 0; index < connectionCount; index++) {
        SocketChannel channel = SocketChannel.open();
        channels.add(channel);
        channel.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        channel.connect(new InetSocketAddress(replica.getHost(), replica.getPort()));
        channel.configureBlocking(false);
        channel.write(bytes.duplicate());
      }
      Tasks.sleepMillis(holdMillis);
    } catch (IOException e) {
      printProgress("slow connection %d to %s failed: %s".formatted(channels.size(), replica, e));
    } finally {
      channels.forEach(SlowClients::closeChannel);
    }
  }

  private static void closeChannel(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
