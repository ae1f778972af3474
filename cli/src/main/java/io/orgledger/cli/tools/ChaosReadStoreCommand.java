package io.orgledger.cli.tools;

import io.orgledger.api.StoreReader;
import io.orgledger.cli.StoreOptions;
import io.orgledger.testkit.chaos.FinalReads;
import io.orgledger.testkit.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Repeats the final store reads of a run on a given cluster, once its replicas are dead. */
@Command(
    name = "read-store",
    description = "Read every recorded key from the store again, and append that to the histories.",
    footer = {"", "Example:", "  orgledger chaos read-store --store s3://ledger/test run"})
final class ChaosReadStoreCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "Histories, or their directories.")
  List<Path> paths;

  @Mixin StoreOptions store;

  @Override
  public Integer call() throws IOException {
    store.disableInstanceMetadata();
    try (StoreReader reader = FinalReads.openReader(store.getLocation())) {
      for (Path file : HistoryReader.findFiles(paths)) {
        FinalReads.repeatReads(file, reader);
      }
    }
    return 0;
  }
}
