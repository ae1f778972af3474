package io.orgledger.cli.tools;

import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a local cluster until a signal ends this process, which kills the child processes. */
@Command(
    name = "cluster",
    description = "Run the emulator and replicas as local processes, until Ctrl-C.",
    sortOptions = false,
    footer = {"", "Example:", "  orgledger cluster --replicas 3 --data-dir /tmp/ledger"})
public final class ClusterCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--latency",
      defaultValue = "none",
      paramLabel = "MODEL",
      description = "none, s3-standard or s3-express. Default: ${DEFAULT-VALUE}.")
  String latencyModelName;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (Deployment deployment = cluster.startStore(latencyModelName)) {
      cluster.startReplicas(deployment);
      deployment.getStoreProcesses().forEach(process -> printProcess(process, out));
      deployment.getReplicaProcesses().forEach(process -> printProcess(process, out));
      out.println("Store flags: " + String.join(" ", deployment.getStore().toFlags()));
      out.println("Logs: " + cluster.getDirectory().resolve("logs"));
      out.println("The cluster is ready. Ctrl-C stops it.");
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }

  private static void printProcess(ServerProcess process, PrintWriter out) {
    out.printf("%-12s %s  pid %d%n", process.getName(), process.getUrl(), process.getPid());
  }
}
