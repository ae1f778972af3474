package io.orgledger.server.endpoint;

import io.orgledger.json.JsonFields;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.json.EntryJson;
import java.util.stream.Stream;

/** Transactions on the application's entries, and reads of them. */
record EntryEndpoints(OwnerCalls owner) {
  void addRoutes(HttpRouter router) {
    router.addRoute("POST", "/v1/orgs/{org}/transactions", this::applyTransaction).allowBody();
    router
        .addRoute("GET", "/v1/orgs/{org}/entries", this::listEntries)
        .allowParameters(
            "limit", "cursor", "prefix", PastReads.TIME_PARAMETER, PastReads.VERSION_PARAMETER);
    router
        .addRoute("GET", "/v1/orgs/{org}/entries/{name}", this::getEntry)
        .allowParameters(PastReads.TIME_PARAMETER, PastReads.VERSION_PARAMETER);
  }

  private void applyTransaction(Exchange exchange) {
    OwnerCalls.requireIdempotencyKey(exchange);
    TransactionRequest request =
        EntryJson.parseTransaction(JsonFields.parseObject(exchange.takeBody()));
    Stream<String> writtenNames =
        request.getOperationsList().stream()
            .filter(operation -> operation.hasPutJson() || operation.hasAdd())
            .map(EntryOperation::getName);
    owner
        .getDotSegments()
        .checkNames(
            exchange,
            "entry",
            Entries.GET,
            writtenNames,
            () ->
                owner.runCommand(
                    exchange,
                    Transactions.selectCommand(request),
                    request,
                    200,
                    EntryJson::putResult));
  }

  private void listEntries(Exchange exchange) {
    new Listing<>("entries", Entries.LIST, Page::getEntriesList, EntryJson::putEntry)
        .sendPage(owner, exchange);
  }

  private void getEntry(Exchange exchange) {
    owner.runQuery(exchange, Entries.GET, exchange.getPathParameter("name"), EntryJson::putEntry);
  }
}
