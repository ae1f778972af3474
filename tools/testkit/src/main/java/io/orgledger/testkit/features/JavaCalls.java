package io.orgledger.testkit.features;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.usage.Usage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** The calls through the Java client or an embedded replica, whose methods are alike. */
record JavaCalls(CommandSender commands, QuerySender queries) implements LedgerCalls {
  interface CommandSender {
    <I, R> CompletableFuture<WriteResult<R>> submit(
        String key, RequestId id, Command<I, R> command, I input);
  }

  interface QuerySender {
    <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input);
  }

  @Override
  public int readUsage(String org) {
    return queries.query(org, Usage.READ, Empty.INSTANCE).join().requireValue().meters().size();
  }

  @Override
  public int readEntry(String org, String name) {
    return queries.query(org, Entries.GET, name).join().requireValue().getValueJson().length();
  }

  @Override
  public int listEntries(String org) {
    return countItems(org, Entries.LIST, Page::getEntriesCount);
  }

  @Override
  public int listInvoices(String org) {
    return countItems(org, Invoices.LIST, Page::getInvoicesCount);
  }

  @Override
  public int createInvoice(String org, int lineCount) {
    return commands
        .submit(org, RequestId.random(), Invoices.CREATE, Feature.createInvoiceRequest(lineCount))
        .join()
        .requireValue()
        .getLinesCount();
  }

  @Override
  public int replaceEntries(String org, List<String> names, String valueJson) {
    var request = TransactionRequest.newBuilder();
    for (String name : names) {
      request.addConditionsBuilder().setName(name).setExists(true);
      request.addOperationsBuilder().setName(name).setPutJson(valueJson);
    }
    return commands
        .submit(org, RequestId.random(), Transactions.APPLY, request.build())
        .join()
        .requireValue()
        .getSumsCount();
  }

  private int countItems(String org, Query<PageRequest, Page> query, ToIntFunction<Page> counter) {
    var request = PageRequest.newBuilder().setLimit(PAGE_LIMIT);
    int itemCount = 0;
    do {
      Page page = queries.query(org, query, request.build()).join().requireValue();
      itemCount += counter.applyAsInt(page);
      request.setCursor(page.getNextCursor());
    } while (!request.getCursor().isEmpty());
    return itemCount;
  }
}
