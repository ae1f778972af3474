package io.orgledger.guide;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.Timer;
import io.orgledger.api.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The examples of docs/library.md. */
final class Billing {
  static final Command<Long, Long> CHARGE =
      Command.of(
          "charge",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, cents) -> {
            long balance = transaction.add("balance", -cents);
            if (balance < -100_000) {
              throw new RejectedException("credit_limit", "the balance would be " + balance);
            }
            return balance;
          });

  static final Command<Long, Long> DEBIT =
      Command.of("debit", 1, Codec.LONG, Codec.LONG, CHARGE::execute).withAlias("charge");

  static final Query<Empty, Long> BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, input) -> view.getLong("balance"));

  static final Query<Empty, String> LAST_RECEIPT =
      Query.of(
          "last-receipt",
          1,
          Codec.EMPTY,
          Codec.STRING,
          (view, input) -> {
            List<Entry> entries = view.scanReverse(NameRange.ofPrefix("receipts/"), 1);
            return entries.isEmpty() ? "" : Codec.STRING.decode(entries.get(0).value());
          });

  static final Outbox<Long, String> PAYMENTS =
      Outbox.of(
          "payments",
          Codec.LONG,
          Codec.STRING,
          (transaction, id, cents, receipt) -> {
            transaction.add("balance", cents);
            transaction.put("receipts/" + id, Codec.STRING, receipt);
          });

  static final Command<Long, Empty> RENEW =
      Command.of(
          "renew",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, cents) -> {
            Timer timer = transaction.getFiredTimer();
            Instant start = timer == null ? transaction.getTime() : timer.dueTime();
            transaction.add("balance", -cents);
            transaction.enqueue(PAYMENTS, "renewal-" + start, cents);
            transaction.setTimer("renewal", start.plus(Duration.ofDays(30)), Billing.RENEW, cents);
            return Empty.INSTANCE;
          });

  interface PaymentProvider {
    CompletionStage<String> collect(String idempotencyKey, long cents);
  }

  private Billing() {}

  static Application createApplication(PaymentProvider provider) {
    return Application.newBuilder()
        .addCommand(CHARGE)
        .addCommand(RENEW)
        .addQuery(BALANCE)
        .addQuery(LAST_RECEIPT)
        .addOutbox(
            PAYMENTS,
            delivery -> provider.collect(delivery.key() + "/" + delivery.id(), delivery.message()))
        .build();
  }

  static void chargeOrder(Instant orderTime) {
    try (Replica replica =
        Replica.newBuilder()
            .setStore(StoreLocation.of("s3://billing/production"))
            .setListenAddress("0.0.0.0:7000")
            .setAdvertisedAddress("billing-0.internal:7000")
            .addCommand(CHARGE)
            .build()) {
      replica.start();
      RequestId requestId = RequestId.of("order-17", orderTime);
      WriteResult<Long> result = replica.submit("acme", requestId, CHARGE, 500L).join();
      System.out.println(result.status() + " at version " + result.version());
    }
  }

  static long importBalance(StoreWriter writer, StoreReader reader) {
    writer
        .importKey(
            "acme",
            content -> {
              content.add("balance", 2_500);
              content.addRequestId(RequestId.of("order-16"));
            })
        .join();
    return reader.query("acme", BALANCE, Empty.INSTANCE).join().requireValue();
  }
}
