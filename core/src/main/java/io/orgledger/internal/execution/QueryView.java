package io.orgledger.internal.execution;

import io.orgledger.api.Transaction;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.TimeInterval;
import java.util.function.Function;

/** The state that a query reads at the holder, on which it can also run a command as a dry run. */
final class QueryView extends StateReader {
  private final KeyState state;
  private final TimeInterval time;
  private final ClusterStatus cluster;

  QueryView(String key, KeyState state, PagePins pins, TimeInterval time, ClusterStatus cluster) {
    super(key, state, pins, time.earliestMillis());
    this.state = state;
    this.time = time;
    this.cluster = cluster;
  }

  @Override
  public <R> R callInDryRun(Function<Transaction, R> function) {
    var transaction = new StateTransaction(getKey(), state, overlay.getPins(), time, cluster);
    try {
      return function.apply(transaction);
    } finally {
      transaction.close();
    }
  }
}
