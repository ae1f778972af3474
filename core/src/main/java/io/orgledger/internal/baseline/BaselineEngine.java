package io.orgledger.internal.baseline;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.Engine;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.membership.Member;
import io.orgledger.internal.membership.MembershipSettings;
import io.orgledger.internal.membership.View;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to its key's preferred owner, which takes the key over if it does not hold it,
 * and resends until there is a definitive answer or the timeout ends. It fires no timers.
 */
public final class BaselineEngine implements Engine, Network.Listener {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int POLLS_PER_RESEND = 20;
  private static final int MAX_PENDING_COUNT = 200_000;

  private final Scheduler scheduler;
  private final Network network;
  private final StoreClient store;
  private final StateStore states;
  private final OperationRunner runner;
  private final MembershipSettings settings;
  private final HeartbeatMembership membership;
  private final Map<String, HeadCommitter> committers = new HashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private HeadCommitter.@Nullable Context context;
  private long nextCallId;
  private boolean ready;

  public BaselineEngine(
      Scheduler scheduler,
      Network network,
      ObjectStore store,
      StateStore states,
      OperationRunner runner,
      MembershipSettings settings) {
    this.scheduler = scheduler;
    this.network = network;
    this.store = new StoreClient(store, scheduler, () -> true);
    this.states = states;
    this.runner = runner;
    this.settings = settings;
    membership = new HeartbeatMembership(scheduler, network, this.store, settings);
    // A response to an earlier process on this address must not match a call of this one.
    nextCallId = scheduler.getRandom().nextLong();
  }

  @Override
  public void start(Listener listener) {
    context =
        new HeadCommitter.Context(settings.name(), scheduler, store, states, runner, listener);
    network.setListener(this);
    membership.start(
        () -> {
          ready = true;
          listener.onReady();
        });
    pollCalls();
  }

  @Override
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    if (!ready || pendingCalls.size() >= MAX_PENDING_COUNT) {
      callback.accept(createFailure(Status.STATUS_UNAVAILABLE, "not ready, or overloaded"));
      return;
    }
    PendingCall call =
        new PendingCall(nextCallId++, request, scheduler.getNanos() + timeoutNanos, callback);
    pendingCalls.put(call.id, call);
    call.poll();
  }

  @Override
  public void drain(long timeoutNanos, Runnable onDrained) {
    ready = false;
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    membership.startDrain(() -> {});
    finishDrainLater(deadlineNanos, onDrained);
  }

  private void finishDrainLater(long deadlineNanos, Runnable onDrained) {
    // Peers need a heartbeat to stop forwarding, and their last requests need a commit.
    scheduler.schedule(
        4 * settings.pingIntervalNanos(),
        () -> {
          if (pendingCalls.isEmpty() || scheduler.getNanos() - deadlineNanos >= 0) {
            List.copyOf(pendingCalls.values()).forEach(PendingCall::expire);
            onDrained.run();
          } else {
            finishDrainLater(deadlineNanos, onDrained);
          }
        });
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public View getView() {
    return membership.getView();
  }

  @Override
  public List<HandoffEvent> getRecentHandoffs() {
    return List.of();
  }

  @Override
  public Map<String, Long> getBusiestKeys() {
    return Map.of();
  }

  @Override
  public void onMessage(PeerMessage peerMessage) {
    OwnershipMessage message = peerMessage.getOwnership();
    String sender = message.getSenderAddress();
    long callId = message.getCallId();
    switch (message.getBodyCase()) {
      case HEARTBEAT -> membership.onHeartbeat(sender, message.getHeartbeat());
      case REQUEST ->
          runLocally(
              message.getRequest(),
              response ->
                  membership.send(
                      sender,
                      OwnershipMessage.newBuilder().setCallId(callId).setResponse(response)));
      case RESPONSE -> handleResponse(callId, message.getResponse());
      case BODY_NOT_SET -> {}
    }
  }

  @Override
  public void onConnectionFailure(String address, boolean refused) {
    if (refused) {
      membership.onConnectionRefused(address);
    }
  }

  static Response createFailure(Status status, String message) {
    return Response.newBuilder()
        .setStatus(status)
        .setErrorCode(status == Status.STATUS_UNKNOWN ? "unknown" : "unavailable")
        .setErrorMessage(message)
        .build();
  }

  private void runLocally(Request request, Consumer<Response> callback) {
    committers
        .computeIfAbsent(request.getKey(), key -> new HeadCommitter(requireNonNull(context), key))
        .submit(request, callback);
  }

  private void handleResponse(long callId, Response response) {
    PendingCall call = pendingCalls.get(callId);
    if (call != null) {
      call.handleResponse(response);
    }
  }

  private void pollCalls() {
    List.copyOf(pendingCalls.values()).forEach(PendingCall::poll);
    scheduler.schedule(POLL_INTERVAL_NANOS, this::pollCalls);
  }

  /** A request that this replica has accepted from a client. */
  private final class PendingCall {
    final long id;
    private final Request request;
    private final long keyHash;
    private final long deadlineNanos;
    private final Consumer<Response> callback;
    private @Nullable Member target;
    private int pollCount;

    /** Attempts that have not been answered as not applied. */
    private int openAttemptCount;

    PendingCall(long id, Request request, long deadlineNanos, Consumer<Response> callback) {
      this.id = id;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
      keyHash = View.hashText(request.getKey());
    }

    void poll() {
      Member owner = getView().findPreferredOwner(keyHash);
      if (scheduler.getNanos() - deadlineNanos >= 0) {
        expire();
      } else if (owner != null && (!owner.equals(target) || ++pollCount % POLLS_PER_RESEND == 0)) {
        target = owner;
        openAttemptCount++;
        if (owner.address().equals(settings.address())) {
          runLocally(request, this::handleResponse);
        } else {
          membership.send(
              owner.address(), OwnershipMessage.newBuilder().setCallId(id).setRequest(request));
        }
      }
    }

    void handleResponse(Response response) {
      Status status = response.getStatus();
      if (status == Status.STATUS_UNAVAILABLE || status == Status.STATUS_REJECTED) {
        openAttemptCount--;
      }
      if (status == Status.STATUS_UNAVAILABLE || status == Status.STATUS_UNKNOWN) {
        target = null;
      } else if (status == Status.STATUS_REJECTED && mayBeApplied()) {
        expire();
      } else {
        complete(response);
      }
    }

    void expire() {
      Status status = mayBeApplied() ? Status.STATUS_UNKNOWN : Status.STATUS_UNAVAILABLE;
      complete(createFailure(status, "no definitive answer from the owner"));
    }

    private boolean mayBeApplied() {
      return request.getKind() == Request.Kind.KIND_WRITE && openAttemptCount > 0;
    }

    private void complete(Response response) {
      if (pendingCalls.remove(id) != null) {
        callback.accept(response);
      }
    }
  }
}
