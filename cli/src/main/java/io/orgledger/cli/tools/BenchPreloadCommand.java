package io.orgledger.cli.tools;

import io.orgledger.cli.StoreOptions;
import io.orgledger.testkit.bench.Preloader;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The preloading step by itself, so that several machines can share it. */
@Command(
    name = "preload",
    description = "Create the benchmark's keys in a store. Safe to repeat.",
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  orgledger bench preload --store s3://ledger --endpoint http://127.0.0.1:9000 \\",
      "      --keys 80000 --partition 0/4"
    })
final class BenchPreloadCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Mixin KeyOptions keys;
  @Mixin BenchHistoryOptions history;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException {
    store.disableInstanceMetadata();
    Preloader.preloadKeys(
        store.getLocation(),
        keys.getKeySpace(),
        keys.getSizes(),
        history.getHistory(),
        spec.commandLine().getErr()::println);
    spec.commandLine().getOut().println("Preloaded partition " + keys.partition);
    return ExitCode.OK;
  }
}
