package io.orgledger.server.endpoint;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RestorePlan;
import io.orgledger.server.http.Exchange;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The reads of the history for one request, which are cancelled when its exchange ends. */
final class RequestHistoryReader implements HistoryReader {
  private final HistoryReader delegate;
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private RequestHistoryReader(HistoryReader delegate) {
    this.delegate = delegate;
  }

  static HistoryReader openReader(Replica replica, Exchange exchange) {
    var reader = new RequestHistoryReader(replica.getHistoryReader());
    exchange.runOnFinish(reader::close);
    return reader;
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> queryAt(
      String key, PastPoint point, Query<I, R> query, I input) {
    return cancelAtEnd(delegate.queryAt(key, point, query, input));
  }

  @Override
  public CompletableFuture<KeyVersion> scanChanges(
      String key, ChangeRange range, Predicate<Change> visitor) {
    return cancelAtEnd(delegate.scanChanges(key, range, visitor));
  }

  @Override
  public CompletableFuture<RestorePlan> planRestore(String key, PastPoint point) {
    return cancelAtEnd(delegate.planRestore(key, point));
  }

  @Override
  public CompletableFuture<FeedPage> readFeed(FeedRequest request) {
    return cancelAtEnd(delegate.readFeed(request));
  }

  /** Cancels the running and all later reads, and leaves the replica's reader open. */
  @Override
  public void close() {
    end.complete(null);
  }

  private <T> CompletableFuture<T> cancelAtEnd(CompletableFuture<T> read) {
    var unused = end.thenRun(() -> read.cancel(/* mayInterruptIfRunning= */ false));
    return read;
  }
}
