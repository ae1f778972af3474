package io.orgledger.cli;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.Pauses;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Resumes keys through the store and the replicas' peer port, so a fleet needs no HTTP API. */
final class PeerResumer {
  private static final Query<Empty, PauseState> GET_PAUSE_STATE =
      Query.of(
          "pause_state",
          1,
          Codec.EMPTY,
          Codec.of(
              state -> Codec.STRING.encode(state.name()),
              bytes -> PauseState.valueOf(Codec.STRING.decode(bytes))),
          (view, none) -> PauseState.of(view.getVersion(), view.isPaused()));

  private final OrgledgerClient client;
  private final Command<Empty, ?> command;
  private final StoreReader reader;
  private final Set<String> excludedKeys;
  private final PrintWriter err;
  private long successCount;
  private long failureCount;

  PeerResumer(
      OrgledgerClient client,
      Command<Empty, ?> command,
      StoreReader reader,
      Set<String> excludedKeys,
      PrintWriter err) {
    this.client = client;
    this.command = command;
    this.reader = reader;
    this.excludedKeys = excludedKeys;
    this.err = err;
  }

  BulkWriter.Outcome resumeAll() {
    Pauses.forEachPage(reader, this::submitResumes, this::reportUnreadable);
    return new BulkWriter.Outcome(successCount, failureCount);
  }

  BulkWriter.Outcome resumeKeys(List<String> keys) {
    // A write would create a key whose name is misspelled.
    Set<String> readableKeys = new LinkedHashSet<>(keys);
    List<String> pausedKeys =
        Pauses.selectPaused(
            reader,
            keys,
            (key, failure) -> {
              readableKeys.remove(key);
              reportUnreadable(key, failure);
            });
    readableKeys.stream()
        .filter(key -> !pausedKeys.contains(key))
        .forEach(key -> err.println(TextOutput.escapeText(key) + " is not paused"));
    submitResumes(pausedKeys);
    return new BulkWriter.Outcome(successCount, failureCount);
  }

  PauseState readPauseState(String key) {
    try {
      return reader.query(key, GET_PAUSE_STATE, Empty.INSTANCE).join().requireValue();
    } catch (CompletionException e) {
      if (e.getCause() instanceof OrgledgerException failure && failure.isLimitedToKey()) {
        return PauseState.UNREADABLE;
      }
      throw e;
    }
  }

  private void reportUnreadable(String key, OrgledgerException failure) {
    if (!excludedKeys.contains(key)) {
      failureCount++;
      err.println(TextOutput.escapeText(key + ": " + failure.getMessage()));
    }
  }

  private void submitResumes(List<String> pausedKeys) {
    List<String> keys = pausedKeys.stream().filter(key -> !excludedKeys.contains(key)).toList();
    var results =
        keys.stream()
            .map(key -> client.submit(key, RequestId.random(), command, Empty.INSTANCE))
            .toList();
    for (int index = 0; index < keys.size(); index++) {
      WriteResult<?> result = results.get(index).join();
      if (result.isSaved()) {
        successCount++;
      } else {
        failureCount++;
        err.println(
            TextOutput.escapeText(
                keys.get(index) + ": " + result.errorCode() + ": " + result.errorMessage()));
      }
    }
  }
}
