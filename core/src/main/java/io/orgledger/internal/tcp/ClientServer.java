package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.tcp.ClientAccess.Level;
import io.orgledger.internal.tcp.Handshake.Grant;
import io.orgledger.internal.tcp.Handshake.Policy;
import java.util.ArrayList;
import java.util.List;

/** Gives each Java client a session with the permissions of its token. */
final class ClientServer {

  private final EventLoop loop;
  private final Transport transport;
  private final ReplicaProtocol engine;
  private final ClientAccess access;

  ClientServer(EventLoop loop, Transport transport, ReplicaProtocol engine, ClientAccess access) {
    this.loop = loop;
    this.transport = transport;
    this.engine = engine;
    this.access = access;
  }

  Policy createPolicy(boolean isLoopback) {
    List<Grant> grants = new ArrayList<>();
    if (access.adminToken != null) {
      grants.add(createGrant(access.adminToken, Level.ADMIN));
    }
    if (access.apiToken != null) {
      grants.add(createGrant(access.apiToken, Level.API));
      return new Policy(grants, "wrong or missing API token");
    }
    if (!isLoopback) {
      return new Policy(grants, "the replica needs an API token to serve clients off loopback");
    }
    grants.add(createGrant("", Level.API));
    return new Policy(grants, "the client has a token that the replica does not have");
  }

  private Grant createGrant(String token, Level level) {
    return new Grant(
        ByteString.copyFromUtf8(token),
        socket ->
            transport
                .<ClientFrame>createInboundConnection(
                    /* isFromClient= */ true,
                    channel -> new ClientSession(loop, engine, access, level, channel))
                .attachSocket(socket, ClientProtocol.MAX_CLIENT_FRAME_BYTES));
  }
}
