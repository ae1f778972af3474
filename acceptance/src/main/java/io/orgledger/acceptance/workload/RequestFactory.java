package io.orgledger.acceptance.workload;

import static io.orgledger.acceptance.history.Json.newObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** Draws the contents of writes. Each instance belongs to one thread. */
final class RequestFactory {
  private static final List<String> METERS = List.of("api_calls", "storage/gb", "größe", "free");
  private static final Map<String, String> UNIT_PRICES =
      Map.of("api_calls", "0.5", "storage/gb", "2.25", "größe", "0.015");
  private static final int ENTRY_COUNT = 6;

  /** Exceeds the usage of an invoice, so that its total is negative. */
  private static final int REFUND_AMOUNT = 1_000_000_000;

  /** Above the size at which a value gets a page of its own, and a commit skips the root. */
  private static final int LARGE_VALUE_LENGTH = 70_000;

  private final Random random;

  RequestFactory(Random random) {
    this.random = random;
  }

  static Request newWrite(Kind kind, String org, String target, JsonNode body) {
    return new Request(kind, org, target, UUID.randomUUID().toString(), body);
  }

  Request newEvent(String org) {
    String id = Long.toUnsignedString(random.nextLong(), 36);
    Duration maxAge = random.nextInt(20) == 0 ? Duration.ofDays(30) : Duration.ofHours(2);
    ObjectNode event =
        newObject(
            "id", id,
            "org", org,
            "meter", METERS.get(random.nextInt(METERS.size())),
            "quantity",
                BigDecimal.valueOf(random.nextInt(-200, 5000), random.nextInt(3)).toString(),
            "timestamp", drawPastTime(maxAge).toString());
    if (random.nextInt(4) == 0) {
      event.set("properties", newObject("region", random.nextInt(5)));
    }
    return new Request(Kind.EVENT, org, "", id, event);
  }

  /** Returns the same event with another member order, scale and offset. */
  static Request respellEvent(Request event) {
    JsonNode body = event.body();
    ObjectNode respelled =
        newObject(
            "timestamp",
            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                Json.getTime(body, "timestamp").atOffset(ZoneOffset.ofHoursMinutes(5, 45))),
            "quantity",
            Json.getDecimal(body, "quantity").setScale(4).toPlainString());
    body.properties().forEach(member -> respelled.putIfAbsent(member.getKey(), member.getValue()));
    return event.withBody(respelled);
  }

  /** Returns a request with the id of the event or transaction {@code write}, and other content. */
  static Request newConflict(Request write) {
    ObjectNode body = write.body().deepCopy();
    if (write.kind() == Kind.EVENT) {
      body.put("quantity", Json.getDecimal(body, "quantity").add(BigDecimal.ONE).toPlainString());
    } else {
      body.withArray("operations").add(newObject("type", "delete", "name", "conflict"));
    }
    return write.withBody(body);
  }

  /** Returns an invoice whose period ends now, on a quarter hour, or at any past millisecond. */
  Request newInvoice(String org, String id, boolean collect) {
    Instant past = drawPastTime(Duration.ofMinutes(90));
    Instant before =
        switch (random.nextInt(4)) {
          case 0 -> Instant.now().truncatedTo(ChronoUnit.MILLIS);
          case 1 -> past.minusMillis(past.toEpochMilli() % Duration.ofMinutes(15).toMillis());
          default -> past;
        };
    return newInvoice(org, id, collect, before);
  }

  Request newFutureInvoice(String org) {
    Instant before = Instant.now().truncatedTo(ChronoUnit.MILLIS).plus(Duration.ofHours(1));
    return newInvoice(org, UUID.randomUUID().toString(), /* collect= */ false, before);
  }

  private Request newInvoice(String org, String id, boolean collect, Instant before) {
    int amount = random.nextInt(10) == 0 ? -REFUND_AMOUNT : random.nextInt(10_000);
    return newWrite(
        Kind.CREATE_INVOICE,
        org,
        id,
        newObject(
            "id",
            id,
            "currency",
            "USD",
            "lines",
            List.of(newObject("description", "Plan", "amount", amount)),
            "usage",
            newObject("before", before.toString(), "unit_prices", UNIT_PRICES),
            "collect",
            collect,
            "metadata",
            newObject("run", random.nextInt(1000))));
  }

  /** Moves an amount between two bounded counters, or replaces an entry under a condition. */
  Request newTransaction(String org) {
    String name = "item/" + random.nextInt(ENTRY_COUNT);
    int amount = random.nextInt(-60, 60);
    String padding = random.nextInt(200) == 0 ? "x".repeat(LARGE_VALUE_LENGTH) : "";
    ObjectNode body =
        switch (random.nextInt(4)) {
          case 0, 1 ->
              newObject(
                  "operations",
                  List.of(
                      newObject("type", "add", "name", "debit", "amount", amount, "max", 100),
                      newObject("type", "add", "name", "credit", "amount", -amount, "max", 100)));
          case 2 ->
              newObject(
                  "conditions",
                  List.of(newObject("name", name, "entry_version", 0)),
                  "operations",
                  List.of(newObject("type", "put", "name", name, "value", amount + padding)));
          default ->
              newObject(
                  "conditions",
                  List.of(newObject("name", name, "exists", true)),
                  "operations",
                  List.of(
                      newObject("type", "delete", "name", name),
                      newObject("type", "add", "name", "deletions", "amount", "0.5")));
        };
    return newWrite(Kind.TRANSACTION, org, "", body);
  }

  /** Returns a job whose action has the type {@code actionType}, due in 2 to 12 s. */
  Request newOneTimeJob(String org, String actionType) {
    Instant runAt =
        Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(random.nextInt(2, 13));
    return newJob(org, actionType, newObject("run_at", runAt.toString()));
  }

  Request newCronJob(String org, String actionType) {
    return newJob(org, actionType, newObject("cron", "* * * * *", "timezone", "Asia/Kathmandu"));
  }

  /** The meter of an event job is the job's id, so that the effects of jobs can be told apart. */
  private Request newJob(String org, String actionType, ObjectNode definition) {
    String id = "job-" + Long.toUnsignedString(random.nextLong(), 36);
    ObjectNode action = definition.putObject("action").put("type", actionType);
    switch (actionType) {
      case "event" -> action.put("meter", id).put("quantity", "1.5");
      case "invoice" ->
          action.put("currency", "EUR").putArray("lines").addObject().put("amount", 7);
      default -> action.putObject("payload").put("token", id);
    }
    return newWrite(Kind.PUT_JOB, org, id, definition);
  }

  private Instant drawPastTime(Duration maxAge) {
    return Instant.now()
        .truncatedTo(ChronoUnit.MILLIS)
        .minusMillis(random.nextLong(maxAge.toMillis()));
  }
}
