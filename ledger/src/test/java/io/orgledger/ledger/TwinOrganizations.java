package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.usage.Usage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Two organizations that get the same writes, of which only one is restored. */
final class TwinOrganizations {
  static final PageRequest ALL_ITEMS = PageRequest.newBuilder().setLimit(1000).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final String restoredOrg;
  final String twinOrg;

  /** The writes and restores so far, for the message of a failure. */
  final List<String> trace = new ArrayList<>();

  private final Replica replica;
  private final List<Write<?>> undoneWrites = new ArrayList<>();
  private long targetVersion;
  private int requestCount;

  TwinOrganizations(Replica replica, String name) {
    this.replica = replica;
    restoredOrg = name;
    twinOrg = name + "-twin";
  }

  /** Sends the write of {@code factory} to both organizations. */
  void writeBoth(String description, Function<String, Write<?>> factory) {
    Write<?> write = factory.apply(restoredOrg);
    String errorCode = submitWrite(write).errorCode();
    trace.add(description + " " + errorCode);
    assertThat(errorCode).as("the error of %s", description).isIn("", "invalid_status");
    submitWrite(factory.apply(twinOrg));
    undoneWrites.add(write);
  }

  <I> void writeBoth(String description, Command<I, ?> command, I input) {
    RequestId id = RequestId.of("request-" + ++requestCount);
    writeBoth(description, org -> Write.of(org, id, command, input));
  }

  /** Makes the current state the target of {@link #restoreTarget}. */
  void markTarget() {
    targetVersion = runQuery(restoredOrg, Usage.READ, Empty.INSTANCE).version();
    undoneWrites.clear();
    trace.add("target");
  }

  /** Returns the writes since the target, in their order. */
  List<Write<?>> restoreTarget() {
    Restoration restoration =
        Restoration.restoreOrganization(
                replica.getHistoryReader(),
                write -> replica.submit(write, TIMEOUT),
                restoredOrg,
                PastPoint.ofVersion(targetVersion))
            .join();
    trace.add("restore keeps " + restoration.keptInvoices().stream().map(Invoice::getId).toList());
    return List.copyOf(undoneWrites);
  }

  /** Returns once the collections that {@code write} has started have their answers. */
  <R> WriteResult<R> submitWrite(Write<R> write) {
    WriteResult<R> result = replica.submit(write, TIMEOUT).join();
    assertThat(result.version()).as("the version of %s", result).isPositive();
    waitForCollections(write.key());
    return result;
  }

  <I, R> WriteResult<R> runCommand(String org, Command<I, R> command, I input) {
    return submitWrite(Write.of(org, RequestId.random(), command, input));
  }

  <I, R> QueryResult<R> runQuery(String org, Query<I, R> query, I input) {
    return replica.query(org, query, input, TIMEOUT).join();
  }

  List<Invoice> listInvoices(String org) {
    return runQuery(org, Invoices.LIST, ALL_ITEMS).requireValue().getInvoicesList();
  }

  void waitForCollections(String org) {
    waitUntil(
        () ->
            listInvoices(org).stream()
                .noneMatch(invoice -> invoice.getStatus() == Invoice.Status.STATUS_COLLECTING));
  }

  void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("the time after %s", trace).isBefore(deadline);
      LockSupport.parkNanos(10_000_000);
    }
  }
}
