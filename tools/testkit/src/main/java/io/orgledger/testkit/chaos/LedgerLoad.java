package io.orgledger.testkit.chaos;

import io.orgledger.testkit.chaos.LedgerClient.Request;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.load.KeySpace;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Generates invoices, credit-limit transactions and jobs. Confined to one thread at a time. */
final class LedgerLoad {
  /** Few keys share the transactions and invoices, so that they conflict. */
  private static final int CONTENDED_KEY_COUNT = 50;

  private static final int MAX_AMOUNT = 400;
  private static final int MAX_JOB_DELAY_MILLIS = 40_000;

  /** Below the ledger's limit of one minute, with room for the clocks of other machines. */
  private static final Duration PERIOD_END_LEAD = Duration.ofSeconds(50);

  private final LedgerClient client;
  private final KeySpace keys;
  private final RunNames names;
  private final boolean usesWebhooks;
  private final Random random;
  private final Set<Integer> asynchronousKeyIndexes = new TreeSet<>();
  private int jobCount;
  private int invoiceCount;

  LedgerLoad(LedgerClient client, KeySpace keys, RunNames names, boolean usesWebhooks, long seed) {
    this.client = client;
    this.keys = keys;
    this.names = names;
    this.usesWebhooks = usesWebhooks;
    random = new Random(seed);
  }

  /** Returns the keys that were given a job or a collection, which complete after the request. */
  Set<Integer> getAsynchronousKeyIndexes() {
    return asynchronousKeyIndexes;
  }

  /** Sends a random operation. No one-time job is due after {@code lastRunTime}. */
  CompletableFuture<?> sendOperation(Instant lastRunTime) {
    int offset = random.nextInt(Math.min(CONTENDED_KEY_COUNT, keys.getPartitionSize()));
    int keyIndex = keys.getKeyIndex(offset);
    return switch (random.nextInt(10)) {
      case 0 ->
          CompletableFuture.allOf(
              sendInvoiceTwice(keyIndex, usesWebhooks), sendInvoiceTwice(keyIndex, false));
      case 1, 2 -> sendJob(lastRunTime);
      default -> sendTransaction(keyIndex);
    };
  }

  /** Sends one invoice from two overlapping billing runs, each with its own idempotency key. */
  CompletableFuture<?> sendInvoiceTwice(int keyIndex, boolean collects) {
    String id = names.getInvoiceId(invoiceCount++);
    // Until its period ends, an invoice bills every event that precedes it in the key's history.
    Instant periodEnd = Instant.now().plus(PERIOD_END_LEAD);
    String body =
        """
        {"id": "%s", "currency": "USD", "collect": %b,
         "usage": {"before": "%s", "unit_prices": {"%s": 1}}}"""
            .formatted(id, collects, periodEnd, names.meter());
    if (collects) {
      asynchronousKeyIndexes.add(keyIndex);
    }
    Supplier<CompletableFuture<Void>> billingRun =
        () ->
            client.sendWrite(
                new Request(
                    createTemplate(Kind.INVOICE, keyIndex)
                        .setInvoiceId(id)
                        .setTimeMillis(periodEnd.toEpochMilli())
                        .build(),
                    "POST",
                    "invoices",
                    body,
                    (answer, attempt) ->
                        attempt
                            .setInvoiceNumber(answer.path("number").asLong())
                            .setResult(answer.at("/lines/0/quantity").asLong())));
    return CompletableFuture.allOf(billingRun.get(), billingRun.get());
  }

  private CompletableFuture<?> sendTransaction(int keyIndex) {
    int amount = random.nextInt(1, MAX_AMOUNT) * (random.nextBoolean() ? 1 : -1);
    String body =
        """
        {"operations": [{"type": "add", "name": "%s", "amount": %d, "min": 0, "max": %d}]}"""
            .formatted(names.getBalanceName(), amount, RunNames.CREDIT_LIMIT);
    return client.sendWrite(
        new Request(
            createTemplate(Kind.TRANSACTION, keyIndex).setAmount(amount).build(),
            "POST",
            "transactions",
            body,
            (answer, attempt) -> attempt.setResult(answer.at("/results/0/value").asLong())));
  }

  /** Schedules a job on a new key above the load's, so that no request ever wakes that key. */
  private CompletableFuture<?> sendJob(Instant lastRunTime) {
    int keyIndex = keys.getKeyIndex(keys.getPartitionSize() + jobCount++);
    asynchronousKeyIndexes.add(keyIndex);
    Instant runTime = Instant.now().plusMillis(random.nextInt(MAX_JOB_DELAY_MILLIS));
    String schedule =
        random.nextInt(20) == 0
            ? "\"cron\": \"* * * * *\""
            : "\"run_at\": \"%s\"".formatted(Collections.min(List.of(runTime, lastRunTime)));
    int actionIndex = random.nextInt(usesWebhooks ? 3 : 2);
    int quantity = actionIndex == 0 ? random.nextInt(1, MAX_AMOUNT) : 0;
    String action =
        switch (actionIndex) {
          case 0 ->
              "\"type\": \"event\", \"meter\": \"%s\", \"quantity\": %d"
                  .formatted(names.getJobMeter(), quantity);
          case 1 ->
              "\"type\": \"invoice\", \"currency\": \"USD\", \"lines\": [{\"amount\": 1}], \"collect\": "
                  + usesWebhooks;
          default -> "\"type\": \"webhook\"";
        };
    return client.sendWrite(
        new Request(
            createTemplate(Kind.JOB, keyIndex).setAmount(quantity).build(),
            "PUT",
            "jobs/" + names.getJobId(),
            "{%s, \"action\": {%s}}".formatted(schedule, action),
            (answer, attempt) ->
                attempt.setResult(
                    Instant.parse(answer.path("next_run_at").asText()).toEpochMilli())));
  }

  /** The id is not seeded: a run with an earlier run's seed must not repeat its request ids. */
  private static Attempt.Builder createTemplate(Kind kind, int keyIndex) {
    long id = UUID.randomUUID().getLeastSignificantBits();
    return Attempt.newBuilder().setKind(kind).setKeyIndex(keyIndex).setId(id);
  }
}
