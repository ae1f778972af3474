package io.orgledger.client;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.PeerKeys;
import io.orgledger.internal.tcp.TcpNetwork;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The real server side of the client protocol, in front of an engine that a test controls. */
public final class ScriptedReplica implements ReplicaProtocol {
  public final EventLoop loop = new EventLoop(Throwable::printStackTrace, true);
  public final Member member;
  final BlockingQueue<PrefetchHint> hints = new LinkedBlockingQueue<>();
  public volatile View view;
  public volatile BiConsumer<Request, Consumer<Response>> handler;

  /** By default each write is saved, with {@code logId} as its round and its input as result. */
  public ScriptedReplica(long logId, String host, String clusterName, ClientAccess access) {
    PeerKeys keys =
        PeerKeys.publish(
            loop,
            new InMemoryObjectStore(new TreeMap<>(), loop, 1),
            ClusterRecord.newBuilder().setClusterId(clusterName.hashCode()).build(),
            BlockingShard.DEFAULT_RETRY_TIMEOUT);
    TcpNetwork network =
        TcpNetwork.bind(loop, host + ":0", keys, null, new Metrics(), new MemoryBudget(320 << 20));
    member =
        new Member(
            logId, "replica-" + logId, 1, "127.0.0.1:" + network.getPort(), Member.State.JOINED);
    view = new View(List.of(member));
    handler = (request, callback) -> callback.accept(createSuccess(request));
    network.serveClients(this, access);
  }

  Response createSuccess(Request request) {
    boolean isWrite = request.getKind() == Request.Kind.KIND_WRITE;
    return Response.newBuilder()
        .setStatus(isWrite ? Response.Status.STATUS_SAVED : Response.Status.STATUS_READ)
        .setRound(member.logId())
        .setResult(request.getInput())
        .build();
  }

  @Override
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    handler.accept(request, callback);
  }

  @Override
  public void receivePrefetchHint(PrefetchHint hint) {
    hints.add(hint);
  }

  @Override
  public View getView() {
    return view;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void start(Listener listener) {
    listener.onReady();
  }

  @Override
  public void handOffKeys(long timeoutNanos, Runnable onDone) {
    onDone.run();
  }

  @Override
  public void drain(long timeoutNanos, Runnable onDrained) {
    onDrained.run();
  }
}
