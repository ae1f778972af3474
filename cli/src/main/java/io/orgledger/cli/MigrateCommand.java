package io.orgledger.cli;

import io.orgledger.api.Cluster;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code orgledger migrate}. */
@Command(
    name = "migrate",
    description = {
      "Raise the cluster's feature level now. No earlier release can open the cluster afterwards.",
      "Refuses while a replica of an earlier release runs, or one that holds the level."
    },
    footer = {"", "Example:", "  orgledger migrate --store s3://billing/prod"})
final class MigrateCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Cluster cluster = Cluster.raiseFeatureLevel(store.getLocation());
    spec.commandLine()
        .getOut()
        .println("cluster " + cluster.id() + " has feature level " + Cluster.LATEST_FEATURE_LEVEL);
    return ExitCode.OK;
  }
}
