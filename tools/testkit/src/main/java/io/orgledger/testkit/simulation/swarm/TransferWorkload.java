package io.orgledger.testkit.simulation.swarm;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends transfers between keys through an outbox. The debit, the credit and the completion of a
 * transfer each leave an entry, so that a set of states shows which of them it includes.
 */
final class TransferWorkload {
  static final List<String> KEYS = List.of("wallet-0", "wallet-1", "wallet-2", "wallet-3");

  /** Returns the names of a key's entries, one in each line. */
  static final Query<Empty, String> LIST_STEPS =
      Query.of(
          "wallet.steps",
          1,
          Codec.EMPTY,
          Codec.STRING,
          (view, none) ->
              view.scan(NameRange.ALL, Integer.MAX_VALUE).stream()
                  .map(Entry::name)
                  .collect(Collectors.joining("\n")));

  private static final String DEBIT_PREFIX = "debit/";
  private static final String CREDIT_PREFIX = "credit/";
  private static final String COMPLETION_PREFIX = "completion/";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Outbox<Long, Empty> TRANSFERS =
      Outbox.of(
          "wallet.transfers",
          Codec.LONG,
          Codec.EMPTY,
          (transaction, id, number, none) -> transaction.add(COMPLETION_PREFIX + number, 1));
  private static final Command<Long, Long> DEBIT =
      Command.of(
          "wallet.debit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, number) -> {
            transaction.enqueue(TRANSFERS, "transfer-" + number, number);
            return transaction.add(DEBIT_PREFIX + number, 1);
          });
  private static final Command<Long, Long> CREDIT =
      Command.of(
          "wallet.credit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, number) -> transaction.add(CREDIT_PREFIX + number, 1));

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final Duration meanGap;
  private final Duration extraAnswerDelay;
  private long transferCount;

  /** Completes when the handler may send its credits. */
  private CompletionStage<?> creditPermit = CompletableFuture.completedStage(Empty.INSTANCE);

  private boolean hasAttempt;

  /** Registers the application with a cluster that has no replica yet. */
  TransferWorkload(SimulatedCluster cluster, Sampler sampler, Duration extraAnswerDelay) {
    this.extraAnswerDelay = extraAnswerDelay;
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    meanGap = sampler.sampleMillis(100, 3000);
    cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(DEBIT)
            .addCommand(CREDIT)
            .addOutbox(TRANSFERS, this::deliverTransfer)
            .build());
  }

  /** Describes a step of {@code steps} whose cause is not among them, or returns null. */
  static @Nullable String findMissingCause(Set<String> steps) {
    for (String step : steps) {
      String cause =
          step.replace(CREDIT_PREFIX, DEBIT_PREFIX).replace(COMPLETION_PREFIX, CREDIT_PREFIX);
      if (!steps.contains(cause)) {
        return step + " without " + cause;
      }
    }
    return null;
  }

  void scheduleTransfers() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          submitWrite(sampler.sampleElement(KEYS), DEBIT, transferCount++, () -> {});
          scheduleTransfers();
        });
  }

  /**
   * Sends one transfer from the last key to the first, and runs until its attempt has started. The
   * credit waits for {@code permit}.
   */
  void startBlockedTransfer(CompletionStage<?> permit) {
    creditPermit = permit;
    submitWrite(KEYS.get(KEYS.size() - 1), DEBIT, /* number= */ 0, () -> {});
    Violation.check(world.runUntil(() -> hasAttempt, TIMEOUT), "no attempt within %s", TIMEOUT);
  }

  private CompletionStage<Empty> deliverTransfer(Outbox.Delivery<Long> delivery) {
    long number = delivery.message();
    var answer = new CompletableFuture<Empty>();
    hasAttempt = true;
    Runnable sendCredit =
        () ->
            submitWrite(
                KEYS.get((int) (number % KEYS.size())),
                CREDIT,
                number,
                () -> runAfterDelay(extraAnswerDelay, () -> answer.complete(Empty.INSTANCE)));
    return creditPermit
        .thenRun(() -> runAfterDelay(Duration.ZERO, sendCredit))
        .thenCompose(none -> answer);
  }

  private void runAfterDelay(Duration extraDelay, Runnable task) {
    world.schedule(sampler.sampleMillis(1, 3000).plus(extraDelay).toNanos(), task);
  }

  private void submitWrite(String key, Command<Long, Long> command, long number, Runnable onSaved) {
    List<SimulatedReplica> replicas =
        cluster.getLiveReplicas().stream().filter(SimulatedReplica::isReady).toList();
    if (replicas.isEmpty()) {
      return;
    }
    String id = command.getName() + "-" + number;
    cluster.submitRequest(
        sampler.sampleElement(replicas),
        id,
        Messages.encodeWrite(Write.of(key, RequestId.of(id), command, number)),
        TIMEOUT,
        response -> {
          Status outcome = response.getStatus();
          if (outcome == Status.STATUS_SAVED || outcome == Status.STATUS_DUPLICATE) {
            onSaved.run();
          }
        });
  }
}
