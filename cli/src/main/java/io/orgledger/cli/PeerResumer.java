package io.orgledger.cli;

import io.orgledger.api.Empty;
import io.orgledger.api.Pauses;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.internal.runtime.MemberAddresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Resumes keys through the store and the replicas' peer port, so a fleet needs no HTTP API. */
final class PeerResumer implements AutoCloseable {
  private final OrgledgerClient client;
  private final StoreReader reader;
  private final Set<String> excludedKeys;
  private final PrintWriter err;
  private long successCount;
  private long failureCount;

  /** Adds the store's members to {@code clientBuilder} as seeds. */
  PeerResumer(
      StoreLocation location,
      OrgledgerClient.Builder clientBuilder,
      Set<String> excludedKeys,
      PrintWriter err)
      throws IOException {
    this.excludedKeys = excludedKeys;
    this.err = err;
    List<String> addresses = MemberAddresses.listAddresses(location);
    if (addresses.isEmpty()) {
      throw new IOException("no replica runs in " + location + ": start one, which takes the keys");
    }
    addresses.forEach(clientBuilder::addSeed);
    reader = StoreReader.open(location);
    client = clientBuilder.build();
  }

  BulkWriter.Outcome resumeAll() {
    Pauses.forEachPage(reader, this::submitResumes);
    return new BulkWriter.Outcome(successCount, failureCount);
  }

  BulkWriter.Outcome resumeKeys(List<String> keys) {
    // A write would create a key whose name is misspelled.
    List<String> pausedKeys = Pauses.selectPaused(reader, keys);
    keys.stream()
        .filter(key -> !pausedKeys.contains(key))
        .forEach(key -> err.println(TextOutput.escapeText(key) + " is not paused"));
    submitResumes(pausedKeys);
    return new BulkWriter.Outcome(successCount, failureCount);
  }

  private void submitResumes(List<String> pausedKeys) {
    List<String> keys = pausedKeys.stream().filter(key -> !excludedKeys.contains(key)).toList();
    List<CompletableFuture<WriteResult<Empty>>> results =
        keys.stream()
            .map(key -> client.submit(key, RequestId.random(), Pauses.RESUME, Empty.INSTANCE))
            .toList();
    for (int index = 0; index < keys.size(); index++) {
      WriteResult<Empty> result = results.get(index).join();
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

  @Override
  public void close() {
    client.close();
    reader.close();
  }
}
