package io.orgledger.cli;

import io.orgledger.api.Cluster;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code orgledger rotate-peer-keys}. */
@Command(
    name = "rotate-peer-keys",
    description = {
      "Revoke the keys with which replicas authenticate each other.",
      "Running replicas publish new ones within 10 s, and keep serving."
    },
    footer = {"", "Example:", "  orgledger rotate-peer-keys --store s3://billing/prod"})
final class RotatePeerKeysCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Cluster cluster = Cluster.rotatePeerKeys(store.getLocation());
    spec.commandLine().getOut().println("rotated the peer keys of cluster " + cluster.id());
    return ExitCode.OK;
  }
}
