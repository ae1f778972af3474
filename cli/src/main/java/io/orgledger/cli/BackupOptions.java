package io.orgledger.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.backup.BackupListener;
import io.orgledger.backup.Totals;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags and the output that import and export share, for use as a {@code @Mixin}. */
final class BackupOptions implements BackupListener {
  @Option(
      names = "--concurrency",
      defaultValue = "256",
      paramLabel = "N",
      description = "Organizations in flight. Default: ${DEFAULT-VALUE}.")
  int concurrency;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops. Default: half the cores, from 1 to 4.")
  int threadCount = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

  @Option(
      names = "--timeout",
      defaultValue = "60s",
      converter = Flags.SecondsConverter.class,
      paramLabel = "DURATION",
      description =
          "Stop when the store makes no progress for this long. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--json", description = "Print the totals as JSON.")
  boolean jsonRequested;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  private final ProgressPrinter progress = new ProgressPrinter();

  StoreAccessSettings getSettings() {
    Flags.checkRange(spec, "--concurrency", 1, 10_000);
    Flags.checkRange(spec, "--threads", 1, 256);
    return Flags.parseValue(spec, () -> new StoreAccessSettings(threadCount, concurrency, timeout));
  }

  @Override
  public void onProblem(String message) {
    spec.commandLine().getErr().println(TextOutput.escapeText(message));
  }

  @Override
  public void onProgress(long orgCount) {
    progress.reportCount(spec.commandLine().getErr(), orgCount, "organizations");
  }

  /** Prints {@code totals}, and returns the exit code. */
  int reportTotals(Totals totals) throws JsonProcessingException {
    PrintWriter out = spec.commandLine().getOut();
    TextOutput.printDocument(out, ReplicaApi.MAPPER.readTree(totals.toJson()), jsonRequested);
    return totals.isComplete() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
