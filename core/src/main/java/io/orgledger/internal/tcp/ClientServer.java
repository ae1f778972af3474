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
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    if (access.apiToken != null) {
      return new Policy(() -> listGrants(access.apiToken), "wrong or missing API token");
    }
    if (access.adminTokenSource != null) {
      return new Policy(
          () -> listGrants(null),
          "the replica has no API token, so a client needs an admin token without an org_prefix");
    }
    return isLoopback
        ? new Policy(() -> listGrants(""), "the client has a token that the replica does not have")
        : new Policy(
            () -> listGrants(null), "the replica needs an API token to serve clients off loopback");
  }

  private List<Grant> listGrants(@Nullable String apiToken) {
    List<Grant> grants = new ArrayList<>();
    if (access.adminToken != null) {
      grants.add(createGrant(access.adminToken, Level.ADMIN, () -> true));
    }
    if (apiToken != null) {
      grants.add(createGrant(apiToken, Level.API, () -> true));
    }
    Supplier<Set<String>> source = access.adminTokenSource;
    if (source != null) {
      for (String token : source.get()) {
        grants.add(createGrant(token, Level.ADMIN, () -> source.get().contains(token)));
      }
    }
    return grants;
  }

  private Grant createGrant(String token, Level level, BooleanSupplier isTokenValid) {
    return new Grant(
        ByteString.copyFromUtf8(token),
        socket ->
            transport
                .<ClientFrame>createInboundConnection(
                    /* isFromClient= */ true,
                    channel ->
                        new ClientSession(loop, engine, access, level, isTokenValid, channel))
                .attachSocket(socket, ClientProtocol.MAX_CLIENT_FRAME_BYTES));
  }
}
