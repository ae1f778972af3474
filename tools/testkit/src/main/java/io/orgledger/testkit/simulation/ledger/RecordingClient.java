package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Empty;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreReader;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends the ledger's requests to random replicas, retries writes, and records every attempt. */
final class RecordingClient {
  private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_FINAL_ATTEMPT_COUNT = 5;
  private static final double REPLAY_PROBABILITY = 0.1;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final RunNames names;
  private final StoreReader storeReader;
  private final List<Attempt.Builder> attempts = new ArrayList<>();
  private final List<ClientWrite> writes = new ArrayList<>();
  private boolean stopped;

  /** One request id, with the fields that all of its attempts share. */
  private static final class ClientWrite {
    final Attempt template;
    final Request request;
    final BiConsumer<byte[], Attempt.Builder> resultRecorder;
    boolean isAnswered;

    ClientWrite(
        Attempt template, Request request, BiConsumer<byte[], Attempt.Builder> resultRecorder) {
      this.template = template;
      this.request = request;
      this.resultRecorder = resultRecorder;
    }
  }

  RecordingClient(SimulatedCluster cluster, Sampler sampler, RunNames names) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.names = names;
    world = cluster.getWorld();
    SimulatedProcess process = cluster.getReaderProcess();
    storeReader = StoreInspector.createReader(process, process.getStore());
  }

  /** Returns all attempts; one that has no response counts as disconnected. */
  List<Attempt.Builder> getAttempts() {
    return attempts;
  }

  /** Sends a write until it is answered; {@code resultRecorder} copies its result to an attempt. */
  <R> void sendWrite(
      Attempt template, Write<R> write, BiConsumer<R, Attempt.Builder> resultRecorder) {
    var clientWrite =
        new ClientWrite(
            template,
            Messages.encodeWrite(write),
            (bytes, attempt) ->
                resultRecorder.accept(write.command().getResultCodec().decode(bytes), attempt));
    writes.add(clientWrite);
    sendWithRetries(clientWrite);
  }

  void sendOwnerRead(int keyIndex) {
    if (!cluster.getLiveReplicas().isEmpty()) {
      sendAttempt(
          Attempt.newBuilder().setKind(Kind.OWNER_READ).setKeyIndex(keyIndex).build(),
          Messages.encodeQuery(KeySpace.getKey(keyIndex), Usage.READ, Empty.INSTANCE),
          sampleTimeout(),
          (bytes, attempt) -> recordTotal(Usage.READ.getResultCodec().decode(bytes), attempt),
          attempt -> {});
    }
  }

  void sendStoreRead(int keyIndex) {
    long startNanos = world.getNanos();
    String headName = ObjectNames.getHeadName(KeySpace.getKey(keyIndex));
    Attempt.Builder attempt =
        startAttempt(Attempt.newBuilder().setKind(Kind.STORE_READ).setKeyIndex(keyIndex).build());
    storeReader
        .query(KeySpace.getKey(keyIndex), Usage.READ, Empty.INSTANCE)
        .whenComplete(
            (result, failure) ->
                // The future would swallow a violation that is thrown here.
                world.schedule(
                    0,
                    () -> {
                      if (failure == null) {
                        finishAttempt(attempt, Outcome.READ, result.round(), result.version());
                        recordTotal(result.requireValue(), attempt);
                      } else {
                        Violation.check(
                            failure instanceof OrgledgerException error
                                && (error.getReason() == OrgledgerException.Reason.TIMEOUT
                                    || world.getStore().wasHiddenSince(headName, startNanos)),
                            "promise 4: a store read failed: %s",
                            failure);
                      }
                    }));
  }

  /** Sends no further attempt until {@link #resolveWrites}. */
  void stop() {
    stopped = true;
  }

  /**
   * Resends each unanswered write to the recovered cluster, so that the checks can be exact. A job
   * is left out, since the request would wake its key.
   */
  void resolveWrites() {
    for (ClientWrite write : writes) {
      for (int count = 0; !write.isAnswered && write.template.getKind() != Kind.JOB; count++) {
        Violation.check(
            count < MAX_FINAL_ATTEMPT_COUNT,
            "promise 5: key=%s does not answer the ledger's %s",
            write.request.getKey(),
            write.template.getKind());
        Call call = sendAttempt(write, FINAL_TIMEOUT);
        world.waitUntil(call::isDone, FINAL_TIMEOUT.multipliedBy(2));
        if (!write.isAnswered) {
          world.runFor(Duration.ofSeconds(1));
        }
      }
    }
  }

  private void sendWithRetries(ClientWrite write) {
    if (stopped) {
      return;
    }
    if (!cluster.getLiveReplicas().isEmpty()) {
      sendAttempt(write, sampleTimeout());
    }
    // The client's own timeout may end before the replica's, so attempts overlap.
    world.schedule(
        sampleTimeout().toNanos(),
        () -> {
          if (!write.isAnswered || sampler.sampleBoolean(REPLAY_PROBABILITY)) {
            sendWithRetries(write);
          }
        });
  }

  private Call sendAttempt(ClientWrite write, Duration timeout) {
    return sendAttempt(
        write.template,
        write.request,
        timeout,
        write.resultRecorder,
        response ->
            write.isAnswered |=
                response.getStatus() != Response.Status.STATUS_UNKNOWN
                    && response.getStatus() != Response.Status.STATUS_UNAVAILABLE);
  }

  private Call sendAttempt(
      Attempt template,
      Request request,
      Duration timeout,
      BiConsumer<byte[], Attempt.Builder> resultRecorder,
      Consumer<Response> onResponse) {
    Attempt.Builder attempt = startAttempt(template);
    SimulatedReplica replica = sampler.sampleElement(cluster.getLiveReplicas());
    return cluster.submitRequest(
        replica,
        request.getOperation() + " " + Long.toHexString(template.getId()),
        request,
        timeout,
        response -> {
          Outcome outcome = toOutcome(response);
          finishAttempt(attempt, outcome, response.getRound(), response.getVersion());
          attempt.setErrorCode(response.getErrorCode());
          if (outcome == Outcome.SAVED || outcome == Outcome.DUPLICATE || outcome == Outcome.READ) {
            resultRecorder.accept(response.getResult().toByteArray(), attempt);
          }
          onResponse.accept(response);
        });
  }

  private Outcome toOutcome(Response response) {
    return switch (response.getStatus()) {
      case STATUS_SAVED -> Outcome.SAVED;
      case STATUS_DUPLICATE -> Outcome.DUPLICATE;
      case STATUS_READ -> Outcome.READ;
      case STATUS_REJECTED -> Outcome.REJECTED;
      case STATUS_UNAVAILABLE -> Outcome.UNAVAILABLE;
      case STATUS_UNKNOWN, UNRECOGNIZED -> Outcome.UNKNOWN;
    };
  }

  private Attempt.Builder startAttempt(Attempt template) {
    Attempt.Builder attempt =
        template.toBuilder().setStartMicros(getMicros()).setOutcome(Outcome.DISCONNECTED);
    attempts.add(attempt);
    return attempt;
  }

  private void finishAttempt(Attempt.Builder attempt, Outcome outcome, long round, long version) {
    attempt
        .setOutcome(outcome)
        .setRound(round)
        .setVersion(version)
        .setDurationMicros(getMicros() - attempt.getStartMicros());
  }

  private void recordTotal(UsageReport report, Attempt.Builder attempt) {
    attempt.setResult(report.getTotal(names.meter()).longValueExact());
  }

  private long getMicros() {
    return SimulatedWorld.START_WALL_MILLIS * 1_000 + world.getNanos() / 1_000;
  }

  private Duration sampleTimeout() {
    return sampler.sampleMillis(sampler.sampleBoolean(0.2) ? 5 : 300, 8000);
  }
}
