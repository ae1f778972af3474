package io.orgledger.cli;

import io.orgledger.api.Cluster;
import io.orgledger.api.StoreLocation;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger init}. */
@Command(
    name = "init",
    description = {
      "Create a cluster in an empty location, and print its id. An existing one is not changed.",
      "Replicas create one themselves only in a store on loopback."
    },
    footer = {"", "Example:", "  orgledger init --store s3://billing/prod"})
final class InitCommand implements Callable<Integer> {
  @Mixin StoreOptions store;

  @Option(names = "--json", description = "Print one JSON document.")
  boolean printsJson;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    StoreLocation location = store.getLocation();
    Cluster cluster = Cluster.initialize(location);
    String text =
        cluster.isNew()
            ? "created cluster " + cluster.id() + " in " + location
            : "cluster " + cluster.id() + " already exists in " + location;
    Object json =
        ReplicaApi.MAPPER
            .createObjectNode()
            .put("cluster_id", cluster.id())
            .put("created", cluster.isNew());
    spec.commandLine().getOut().println(printsJson ? json : text);
    return ExitCode.OK;
  }
}
