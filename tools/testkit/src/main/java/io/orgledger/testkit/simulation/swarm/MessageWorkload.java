package io.orgledger.testkit.simulation.swarm;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends transfers as messages, while keys refuse credits, are erased and are restored. Each step of
 * a transfer increments a counter of its own, so a set of states shows how often it was applied.
 */
final class MessageWorkload {
  static final List<String> KEYS = List.of("wallet-0", "wallet-1", "wallet-2", "wallet-3");

  /** Returns a line "NAME COUNT" for each counter, and one for each pending transfer. */
  static final Query<Empty, String> LIST_COUNTERS =
      Query.of("wallet.counters", 1, Codec.EMPTY, Codec.STRING, (view, none) -> listCounters(view));

  private static final String BALANCE = "balance";
  private static final String CLOSED = "closed";
  private static final String DEBIT_PREFIX = "debit/";
  private static final String CREDIT_PREFIX = "credit/";
  private static final String COMPLETION_PREFIX = "completion/";
  private static final String REFUND_PREFIX = "refund/";
  private static final String MESSAGE_PREFIX = "message/";
  private static final String PENDING_PREFIX = "pending/";
  private static final Namespace MESSAGE_TABLE = new Namespace("orgledger.messages");
  private static final String SEQUENCE = "n";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The input is the transfer's number, which is also its amount and selects its receiver. */
  private static final Command<Long, Long> CREDIT =
      Command.of("wallet.credit", 1, Codec.LONG, Codec.LONG, MessageWorkload::applyCredit);

  private static final Command<Long, Long> DEBIT =
      Command.of("wallet.debit", 1, Codec.LONG, Codec.LONG, MessageWorkload::applyDebit);
  private static final Command<Long, Long> TOGGLE =
      Command.of(
          "wallet.toggle",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, unused) -> transaction.add(CLOSED, 1));
  private static final Command<Long, Long> ERASE =
      Command.of(
          "wallet.erase",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, unused) -> eraseKey(transaction));
  private static final Command<byte[], Long> RESTORE =
      Command.of(
          "wallet.restore",
          1,
          Codec.BYTES,
          Codec.LONG,
          (transaction, plan) -> (long) transaction.applyRestore(plan).size());

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final SimulatedHistory history;
  private final Duration meanGap;
  private final Set<Long> acknowledgedNumbers = new TreeSet<>();
  private long requestCount;
  private long restoreCount;
  private long erasureCount;
  private boolean isStopped;

  /** The transfers of one set of states, by their status. */
  record Counts(long completedCount, long refundedCount, long pendingCount) {}

  /** Registers the application with a cluster that has no replica yet. */
  MessageWorkload(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    meanGap = sampler.sampleMillis(150, 1000);
    history = new SimulatedHistory(world, cluster.getAudit(), "restorer");
    cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(DEBIT)
            .addCommand(TOGGLE)
            .addCommand(ERASE)
            .addCommand(RESTORE)
            .addMessage(CREDIT, MessageWorkload::completeTransfer)
            .build());
  }

  private static long applyDebit(Transaction transaction, long number) {
    if (number % 3 == 0) {
      // As after 1,024 messages to other keys, so that attempts list the pending sequences.
      transaction.runInNamespace(MESSAGE_TABLE, () -> transaction.add(SEQUENCE, 1024));
    }
    String id = transaction.send(KEYS.get((int) (number % KEYS.size())), CREDIT, number);
    transaction.put(MESSAGE_PREFIX + number, Codec.STRING, id);
    transaction.add(DEBIT_PREFIX + number, 1);
    return transaction.add(BALANCE, -number);
  }

  private static long applyCredit(Transaction transaction, long number) {
    transaction.add(CREDIT_PREFIX + number, 1);
    if (transaction.getLong(CLOSED) % 2 == 1) {
      throw new RejectedException(CLOSED, "the wallet is closed");
    }
    return transaction.add(BALANCE, number);
  }

  private static void completeTransfer(
      Transaction transaction, String receiverKey, long number, @Nullable String rejectionCode) {
    transaction.add((rejectionCode == null ? COMPLETION_PREFIX : REFUND_PREFIX) + number, 1);
    transaction.add(BALANCE, rejectionCode == null ? 0 : number);
  }

  /** Writes the entries again, so that only the library's own state can change the sum. */
  private static long eraseKey(Transaction transaction) {
    List<Entry> entries = transaction.scan(NameRange.ALL, Integer.MAX_VALUE);
    transaction.clearKey();
    entries.forEach(entry -> transaction.put(entry.name(), entry.value()));
    return entries.size();
  }

  private static String listCounters(StateView view) {
    var lines = new StringBuilder();
    for (Entry entry : view.scan(NameRange.ALL, Integer.MAX_VALUE)) {
      if (!entry.name().startsWith(MESSAGE_PREFIX)) {
        lines
            .append(entry.name())
            .append(' ')
            .append(Codec.LONG.decode(entry.value()))
            .append('\n');
      } else if (view.findPendingMessage(Codec.STRING.decode(entry.value())) != null) {
        lines.append(entry.name().replace(MESSAGE_PREFIX, PENDING_PREFIX)).append(" 1\n");
      }
    }
    return lines.toString();
  }

  /**
   * Checks the results of {@link #LIST_COUNTERS} for all keys, which must be a consistent cut.
   *
   * @param requiredNumbers the transfers whose debits the cut must have
   */
  Counts checkCut(String subject, List<String> listings, Set<Long> requiredNumbers) {
    Map<String, Long> counters = new HashMap<>();
    listings.stream()
        .flatMap(String::lines)
        .map(line -> line.split(" ", 2))
        .forEach(fields -> counters.merge(fields[0], Long.parseLong(fields[1]), Long::sum));
    Map<String, Long> totalsByPrefix = new TreeMap<>();
    long sum = counters.getOrDefault(BALANCE, 0L);
    for (long number = 1; number <= requestCount; number++) {
      Map<String, Long> steps = new TreeMap<>();
      for (String prefix :
          List.of(DEBIT_PREFIX, CREDIT_PREFIX, COMPLETION_PREFIX, REFUND_PREFIX, PENDING_PREFIX)) {
        Long count = counters.get(prefix + number);
        if (count != null) {
          steps.put(prefix, count);
          totalsByPrefix.merge(prefix, count, Long::sum);
        }
      }
      boolean isInTransit = steps.equals(Map.of(DEBIT_PREFIX, 1L, PENDING_PREFIX, 1L));
      check(
          isInTransit
              || (steps.isEmpty() && !requiredNumbers.contains(number))
              || steps.equals(Map.of(DEBIT_PREFIX, 1L, CREDIT_PREFIX, 1L, PENDING_PREFIX, 1L))
              || steps.equals(Map.of(DEBIT_PREFIX, 1L, CREDIT_PREFIX, 1L, COMPLETION_PREFIX, 1L))
              || steps.equals(Map.of(DEBIT_PREFIX, 1L, REFUND_PREFIX, 1L)),
          "rules 58 and 59: in %s, transfer %d has the steps %s",
          subject,
          number,
          steps);
      sum += isInTransit ? number : 0;
    }
    check(
        sum == 0,
        "rules 58 and 59: in %s, the balances and pending amounts add up to %d",
        subject,
        sum);
    return new Counts(
        totalsByPrefix.getOrDefault(COMPLETION_PREFIX, 0L),
        totalsByPrefix.getOrDefault(REFUND_PREFIX, 0L),
        totalsByPrefix.getOrDefault(PENDING_PREFIX, 0L));
  }

  Set<Long> copyAcknowledgedNumbers() {
    return Set.copyOf(acknowledgedNumbers);
  }

  long getRestoreCount() {
    return restoreCount;
  }

  long getErasureCount() {
    return erasureCount;
  }

  void start() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          if (!isStopped) {
            sendRequest(sampler.sampleElement(KEYS), ++requestCount);
            start();
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void sendRequest(String key, long number) {
    int percentile = sampler.random().nextInt(100);
    if (percentile < 65) {
      submitWrite(key, number, DEBIT, number, response -> acknowledgedNumbers.add(number));
    } else if (percentile < 85) {
      submitWrite(key, number, TOGGLE, number, response -> {});
    } else if (percentile < 93) {
      submitWrite(key, number, ERASE, number, response -> erasureCount++);
    } else if (cluster.getSettings().engine().history().isEnabled()) {
      restoreKey(key, number);
    }
  }

  private void restoreKey(String key, long number) {
    long version = cluster.getAudit().getSavedVersion(key) - sampler.sampleMagnitude(1, 8);
    history.awaitRead(
        history.getReader().planRestore(key, PastPoint.ofVersion(Math.max(0, version))),
        (plan, failure) -> {
          if (plan != null && !isStopped) {
            submitWrite(key, number, RESTORE, plan.content(), response -> restoreCount++);
          }
        });
  }

  private <I> void submitWrite(
      String key, long number, Command<I, Long> command, I input, Consumer<Response> onSaved) {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (replicas.isEmpty()) {
      return;
    }
    String id = command.getName() + "-" + number;
    cluster.submitRequest(
        sampler.sampleElement(replicas),
        id,
        Messages.encodeWrite(Write.of(key, RequestId.of(id), command, input)),
        TIMEOUT,
        response -> {
          if (Messages.getOutcome(response) == Response.Status.STATUS_SAVED) {
            onSaved.accept(response);
          }
        });
  }
}
