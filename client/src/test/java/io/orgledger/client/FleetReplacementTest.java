package io.orgledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult.Status;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientAccess.Level;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class FleetReplacementTest {
  private static final Command<String, String> ECHO =
      Command.of("echo", 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);

  private final ScriptedReplica seed =
      new ScriptedReplica(1, "127.0.0.1", "a", new ClientAccess(null, null, request -> Level.API));
  private final List<ServerSocket> silentSockets = new ArrayList<>();

  @AfterEach
  void closeAll() throws IOException {
    seed.loop.close();
    for (ServerSocket socket : silentSockets) {
      socket.close();
    }
  }

  /** The sockets stand for replaced pods, whose addresses neither answer nor refuse. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesSoonAfterTheKnownMembersWereReplacedWhileIdle(boolean isSeedKnown) throws Exception {
    List<Member> oldMembers = new ArrayList<>(isSeedKnown ? List.of(seed.member) : List.of());
    for (long logId = 2; logId < 40; logId++) {
      var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      silentSockets.add(socket);
      String address = "127.0.0.1:" + socket.getLocalPort();
      oldMembers.add(new Member(logId, "old-" + logId, 1, address, Member.State.JOINED));
    }
    seed.view = new View(oldMembers);
    try (var client = OrgledgerClient.newBuilder().addSeed(seed.member.address()).build()) {
      assertThat(submitWrite(client, "first", Duration.ofSeconds(20))).isEqualTo(Status.SAVED);
      // No event shows that the client has fetched the view and closed its seed connection.
      Thread.sleep(500);
      seed.view = new View(List.of(seed.member));

      for (int index = 0; index < 5; index++) {
        assertThat(submitWrite(client, "org-" + index, Duration.ofMillis(1500)))
            .isEqualTo(Status.SAVED);
      }
    }
  }

  @Test
  void usesSeedWhileOnlyKnownMemberIsCutOff() {
    var cutOff =
        new ScriptedReplica(
            2, "127.0.0.1", "a", new ClientAccess(null, null, request -> Level.API));
    cutOff.handler =
        (request, callback) ->
            callback.accept(
                Messages.createError(Response.Status.STATUS_UNAVAILABLE, ErrorCodes.CUT_OFF, ""));
    // The client must not learn of the seed's member from its first connection.
    seed.view = cutOff.view;
    var savingHandler = seed.handler;
    seed.handler = cutOff.handler;
    try (var client = OrgledgerClient.newBuilder().addSeed(seed.member.address()).build()) {
      assertThat(submitWrite(client, "first", Duration.ofSeconds(2))).isNotEqualTo(Status.SAVED);
      seed.view = new View(List.of(seed.member));
      seed.handler = savingHandler;

      assertThat(submitWrite(client, "second", Duration.ofSeconds(10))).isEqualTo(Status.SAVED);
    } finally {
      cutOff.loop.close();
    }
  }

  private static Status submitWrite(OrgledgerClient client, String key, Duration timeout) {
    Write<String> write = Write.of(key, new RequestId(1, 1, null), ECHO, key);
    return client.submit(write, timeout).join().status();
  }
}
