package io.orgledger.server.endpoint;

import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.server.endpoint.Paging.Filter;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.Router;
import io.orgledger.server.json.EntryJson;
import io.orgledger.server.json.JsonFields;

/** Transactions on the application's entries, and reads of them. */
record EntryEndpoints(OwnerCalls owner) {
  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/orgs/{org}/transactions", this::applyTransaction);
    router.addRoute("GET", "/v1/orgs/{org}/entries", this::listEntries);
    router.addRoute("GET", "/v1/orgs/{org}/entries/{name}", this::getEntry);
  }

  private void applyTransaction(Exchange exchange) {
    OwnerCalls.requireIdempotencyKey(exchange);
    TransactionRequest request =
        EntryJson.parseTransaction(JsonFields.parseObject(exchange.takeBody()));
    owner.runCommand(exchange, Transactions.APPLY, request, 200, EntryJson::putResult);
  }

  private void listEntries(Exchange exchange) {
    new Listing<>("entries", Filter.PREFIX, Entries.LIST, Page::getEntriesList, EntryJson::putEntry)
        .sendPage(owner, exchange);
  }

  private void getEntry(Exchange exchange) {
    owner.runQuery(exchange, Entries.GET, exchange.getPathParameter("name"), EntryJson::putEntry);
  }
}
