package io.orgledger.cli.tools;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.testkit.check.CheckResult;
import io.orgledger.testkit.check.HistoryChecker;
import io.orgledger.testkit.check.HtmlReport;
import io.orgledger.testkit.history.FaultSpan;
import io.orgledger.testkit.history.HistoryReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies the promises from the files of {@link ChaosCommand}. */
@Command(
    name = "check",
    description = "Verify every promise from recorded histories and the emulator's audit trail.",
    sortOptions = false,
    footer = {"", "Example:", "  orgledger check run --report run.html"})
public final class CheckCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "Histories, or their directories.")
  List<Path> paths;

  @Option(
      names = "--audit-dir",
      paramLabel = "DIR",
      description =
          "The emulator's data directory. Default: that of a local run in the first PATH.")
  @Nullable Path auditDirectory;

  @Option(
      names = "--fault-file",
      paramLabel = "FILE",
      description = "Lines of START END DESCRIPTION. Default: faults.txt in the first PATH.")
  @Nullable Path faultFile;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "The HTML report. Default: report.html beside the first history.")
  @Nullable Path reportFile;

  @Option(
      names = "--partial",
      description = "Accept a subset of the partitions, and skip the audit trail.")
  boolean partial;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    List<Path> files = HistoryReader.findFiles(paths);
    Path directory = paths.get(0);
    if (faultFile == null && Files.exists(directory.resolve(FaultSpan.FILE_NAME))) {
      faultFile = directory.resolve(FaultSpan.FILE_NAME);
    }
    boolean isSharded = Files.exists(directory.resolve("store-1"));
    if (auditDirectory == null && Files.exists(directory.resolve("store-0")) && !isSharded) {
      auditDirectory = directory.resolve("store-0");
    }
    List<FaultSpan> faults = faultFile == null ? List.of() : FaultSpan.readFile(faultFile);
    CheckResult result =
        partial
            ? HistoryChecker.checkPartitions(files)
            : HistoryChecker.checkRun(files, auditDirectory);
    Path report = requireNonNullElse(reportFile, files.get(0).resolveSibling("report.html"));
    Files.writeString(report, HtmlReport.renderPage(result, faults));
    PrintWriter out = spec.commandLine().getOut();
    out.print(result.formatText());
    out.println("Report: " + report);
    return result.getFindings().countViolations() == 0 ? 0 : 1;
  }
}
