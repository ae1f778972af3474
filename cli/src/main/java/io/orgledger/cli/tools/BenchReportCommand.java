package io.orgledger.cli.tools;

import io.orgledger.cli.StoreOptions;
import io.orgledger.testkit.bench.MachineLog;
import io.orgledger.testkit.bench.RunResult;
import io.orgledger.testkit.bench.TotalsVerifier;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The last step of a benchmark that ran in several processes. */
@Command(
    name = "report",
    description = "Merge result files, verify every total from the store, and print the report.",
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  orgledger bench report --store s3://ledger --endpoint http://127.0.0.1:9000 part-*.json"
    })
final class BenchReportCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Mixin ReportOptions report;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The file of each partition.")
  List<Path> resultFiles;

  @Option(
      names = "--partial",
      description = "Accept a subset of the partitions, so that each machine can verify its own.")
  boolean partial;

  @Option(
      names = "--no-verify",
      description =
          "Do not read the store. The figures are unverified, unless the machine logs verify all keys.")
  boolean skipsVerification;

  @Option(
      names = "--period",
      arity = "2",
      paramLabel = "SECOND",
      description = "Report only the time between these two seconds of the measured period.")
  List<Long> periodSeconds = new ArrayList<>();

  @Option(
      names = "--machine-log",
      paramLabel = "FILE",
      description = "A machine's CPU samples, replica events and moves of keys. Repeatable.")
  List<Path> machineLogs = new ArrayList<>();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    store.disableInstanceMetadata();
    RunResult run =
        partial ? RunResult.mergePartialFiles(resultFiles) : RunResult.mergeFiles(resultFiles);
    if (!periodSeconds.isEmpty()) {
      run = run.selectPeriod(periodSeconds.get(0), periodSeconds.get(1) - periodSeconds.get(0));
    }
    Verification loggedVerification = MachineLog.readFiles(machineLogs, run);
    if (skipsVerification) {
      return report.printReport(run, loggedVerification, null);
    }
    return report.printReport(
        run,
        TotalsVerifier.verifyTotals(
            store.getLocation(), run.expectedTotals(), spec.commandLine().getErr()::println),
        null);
  }
}
