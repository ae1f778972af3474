package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.NameRange;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UnbilledSlots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the ledger's queries on past states. */
public final class PastStates {
  private static final int INVOICE_CHUNK_LENGTH = 16;

  private PastStates() {}

  /** Like {@link HistoryReader#queryAt}, with what the ledger knows about its unread entries. */
  public static <I, R> CompletableFuture<QueryResult<R>> queryAt(
      HistoryReader history, String org, PastPoint point, Query<I, R> query, I input) {
    return history.queryAt(org, addAbsenceRule(point), query, input);
  }

  static PastPoint addAbsenceRule(PastPoint point) {
    return point.withAbsenceRule(
        (view, qualifiedName) -> {
          String name = NAMESPACE.findLocalName(qualifiedName);
          return name != null && view.callInNamespace(NAMESPACE, () -> isAbsent(view, name));
        });
  }

  private static boolean isAbsent(StateView view, String name) {
    if (name.startsWith(EntryNames.INVOICE_PREFIX)) {
      String lastName = EntryNames.ofInvoice(view.getLong(EntryNames.LAST_INVOICE_NUMBER));
      return name.compareTo(lastName) > 0;
    }
    if (name.startsWith(EntryNames.USAGE_MOVE_PREFIX)) {
      return name.compareTo(EntryNames.ofUsageMove(view.getVersion() + 1, 0, 0)) >= 0;
    }
    return UnbilledSlots.isUnusedDayEntry(view, name);
  }

  /** Runs {@code function} in the ledger's namespace. The future fails with its rejection. */
  static <R> CompletableFuture<QueryResult<R>> readState(
      HistoryReader history, String org, PastPoint point, Function<StateView, R> function) {
    Codec<R> localCodec =
        Codec.of(
            value -> {
              throw new UnsupportedOperationException(
                  "the result of a local query has no encoding");
            },
            bytes -> {
              throw new UnsupportedOperationException(
                  "the result of a local query has no encoding");
            });
    Query<Empty, R> query =
        newQuery("history.read", 1, Codec.EMPTY, localCodec, (view, none) -> function.apply(view));
    return queryAt(history, org, point, query, Empty.INSTANCE)
        .thenApply(
            result -> {
              if (result.status() != QueryResult.Status.OK) {
                throw new RejectedException(result.errorCode(), result.errorMessage());
              }
              return result;
            });
  }

  /** Returns {@code source} with another value. */
  static <R> QueryResult<R> withValue(QueryResult<?> source, R value) {
    return new QueryResult<>(source.status(), source.round(), source.version(), value, "", "");
  }

  /** Passes on the invoices that bill usage, oldest first, in bounded memory. */
  static void forEachUsageInvoice(StateView view, Consumer<Invoice> consumer) {
    forEachValue(
        view,
        EntryNames.INVOICE_PREFIX,
        Codecs.INVOICE,
        invoice -> {
          if (invoice.hasUsageBeforeMillis()) {
            consumer.accept(invoice);
          }
        });
  }

  /** Passes on the values of the entries with {@code prefix}, in bounded memory. */
  static <T> void forEachValue(
      StateView view, String prefix, Codec<T> codec, Consumer<T> consumer) {
    NameRange range = NameRange.ofPrefix(prefix);
    List<Entry> chunk;
    do {
      chunk = view.scan(range, INVOICE_CHUNK_LENGTH);
      for (Entry entry : chunk) {
        consumer.accept(codec.decode(entry.value()));
        range = range.after(entry.name());
      }
    } while (chunk.size() == INVOICE_CHUNK_LENGTH);
  }
}
