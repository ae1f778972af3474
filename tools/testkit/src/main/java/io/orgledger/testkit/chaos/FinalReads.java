package io.orgledger.testkit.chaos;

import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.testkit.history.FinalStateQuery;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Reads everything that a run wrote to a key, from the store and at one version. */
public final class FinalReads {
  private static final int CONCURRENCY = 256;

  private final StoreReader reader;

  private final Query<Empty, FinalState> query;

  FinalReads(StoreReader reader, RunNames names) {
    this.reader = reader;
    query = FinalStateQuery.create(names);
  }

  public static StoreReader openReader(StoreLocation location) {
    return StoreReader.open(location, StoreAccessSettings.DEFAULT.withConcurrency(CONCURRENCY));
  }

  /** Repeats the final reads of a finished history, and appends them to it. */
  public static void repeatReads(Path file, StoreReader reader) throws IOException {
    List<Header> headers = new ArrayList<>();
    Set<Integer> keyIndexes = new TreeSet<>();
    HistoryReader.readRecords(
        file,
        record -> {
          if (record.hasHeader()) {
            headers.add(record.getHeader());
          } else if (record.hasAttempt()) {
            keyIndexes.add(record.getAttempt().getKeyIndex());
          }
        });
    for (Header header : headers) {
      try (HistoryWriter history = HistoryWriter.appendToFile(file)) {
        new FinalReads(reader, new RunNames(header.getMeter())).recordStates(keyIndexes, history);
      }
    }
  }

  void recordStates(Set<Integer> keyIndexes, HistoryWriter history) {
    readStates(
        keyIndexes, state -> history.writeRecord(HistoryRecord.newBuilder().setFinalState(state)));
  }

  /** Returns the keys with an undelivered webhook, or with a job due before {@code dueMillis}. */
  Set<Integer> findPendingKeys(Set<Integer> keyIndexes, long dueMillis) {
    Set<Integer> pending = ConcurrentHashMap.newKeySet();
    readStates(
        keyIndexes,
        state -> {
          if (FinalStateQuery.hasPendingWork(state, dueMillis)) {
            pending.add(state.getKeyIndex());
          }
        });
    return pending;
  }

  private void readStates(Set<Integer> keyIndexes, Consumer<FinalState> consumer) {
    List<Integer> keys = List.copyOf(keyIndexes);
    PacedTasks.runTasks(
            new MeasuredPeriod(0, 0, 0),
            keys.size(),
            index ->
                reader
                    .query(KeySpace.getKey(keys.get(index)), query, Empty.INSTANCE)
                    .thenApply(result -> FinalStateQuery.toState(keys.get(index), result))
                    .thenAccept(consumer))
        .join();
  }
}
