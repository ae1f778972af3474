package io.orgledger.testkit.features;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** An operation, and the state that it needs. Each comment names the unit of the size. */
public enum Feature {
  /** Meters. */
  READ_USAGE(100),
  /** Bytes of one value. */
  READ_VALUE(800_000),
  /** Bytes of one value. */
  WRITE_VALUE(800_000),
  /** Entries of 1 KB. */
  LIST_ENTRIES(1_000),
  /** Invoices of ten lines. */
  LIST_INVOICES(100),
  /** Lines. */
  CREATE_INVOICE(100),
  /** Conditions, and as many puts, spread evenly over ten times as many entries of 1 KB. */
  TRANSACTION(100);

  private static final int ENTRY_BYTES = 1_000;
  private static final int LISTED_INVOICE_LINE_COUNT = 10;
  private static final int TRANSACTION_STRIDE = 10;

  /** Gives all names the same length, so that they sort by index. */
  private static final int FIRST_ENTRY_NUMBER = 100_000_000;

  private final int baseSize;

  Feature(int baseSize) {
    this.baseSize = baseSize;
  }

  int getBaseSize() {
    return baseSize;
  }

  /** Creates the state of a new organization. */
  void createState(Transaction transaction, int size) {
    switch (this) {
      case READ_USAGE -> {
        for (int index = 0; index < size; index++) {
          Usage.RECORD.execute(
              transaction, UsageEvent.of("meter-" + index, 1, transaction.getTime()));
        }
      }
      case READ_VALUE, WRITE_VALUE -> putEntries(transaction, 1, size);
      case LIST_ENTRIES -> putEntries(transaction, size, ENTRY_BYTES);
      case LIST_INVOICES -> {
        for (int index = 0; index < size; index++) {
          Invoices.CREATE.execute(transaction, createInvoiceRequest(LISTED_INVOICE_LINE_COUNT));
        }
      }
      case CREATE_INVOICE -> putEntries(transaction, size, ENTRY_BYTES);
      case TRANSACTION -> putEntries(transaction, size * TRANSACTION_STRIDE, ENTRY_BYTES);
    }
  }

  /** One call with its input, which is built before the timing starts. */
  interface Call {
    /** Returns whether the answer has the expected size. */
    boolean execute(LedgerCalls calls, String org) throws IOException, InterruptedException;
  }

  Call createCall(int size) {
    return switch (this) {
      case READ_USAGE -> (calls, org) -> calls.readUsage(org) == size;
      case READ_VALUE -> (calls, org) -> calls.readEntry(org, getEntryName(0)) == size;
      case WRITE_VALUE -> createReplacement(1, createValueJson(size));
      case LIST_ENTRIES -> (calls, org) -> calls.listEntries(org) == size;
      case LIST_INVOICES -> (calls, org) -> calls.listInvoices(org) == size;
      case CREATE_INVOICE -> (calls, org) -> calls.createInvoice(org, size) == size;
      case TRANSACTION -> createReplacement(size, "1");
    };
  }

  static InvoiceRequest createInvoiceRequest(int lineCount) {
    var request =
        InvoiceRequest.newBuilder().setId(UUID.randomUUID().toString()).setCurrency("USD");
    for (int index = 0; index < lineCount; index++) {
      request
          .addLinesBuilder()
          .setDescription("Monthly subscription, seat " + index)
          .setAmount(4_900);
    }
    return request.build();
  }

  private static Call createReplacement(int entryCount, String valueJson) {
    List<String> names =
        IntStream.range(0, entryCount)
            .mapToObj(index -> getEntryName(index * TRANSACTION_STRIDE))
            .toList();
    return (calls, org) -> calls.replaceEntries(org, names, valueJson) == entryCount;
  }

  private static void putEntries(Transaction transaction, int entryCount, int valueBytes) {
    for (int index = 0; index < entryCount; index++) {
      Entries.putEntry(transaction, getEntryName(index), createValueJson(valueBytes));
    }
  }

  private static String getEntryName(int index) {
    return "entry-" + (FIRST_ENTRY_NUMBER + index);
  }

  /** Returns a random JSON string of {@code length} bytes, with its quotes. */
  private static String createValueJson(int length) {
    byte[] bytes = new byte[length];
    ThreadLocalRandom.current().nextBytes(bytes);
    return '"' + Base64.getEncoder().encodeToString(bytes).substring(0, length - 2) + '"';
  }
}
