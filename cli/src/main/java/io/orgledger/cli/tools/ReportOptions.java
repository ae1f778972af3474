package io.orgledger.cli.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.JobLoad;
import io.orgledger.testkit.bench.Report;
import io.orgledger.testkit.bench.ReportText;
import io.orgledger.testkit.bench.RunResult;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import io.orgledger.testkit.load.EpochClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of a benchmark's report, for use as a {@code @Mixin}. */
final class ReportOptions {
  @Option(
      names = "--fault-at",
      split = ",",
      paramLabel = "RFC3339",
      description = "The time of a fault from outside, to report its first second. Repeatable.")
  List<OffsetDateTime> faultTimes = new ArrayList<>();

  @Option(names = "--json", description = "Print the report as JSON, with a series per second.")
  boolean printsJson;

  @Option(names = "--json-file", paramLabel = "FILE", description = "Also write that JSON here.")
  @Nullable Path jsonFile;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  /** Prints the report, and returns the exit code. */
  int printReport(
      RunResult run, @Nullable Verification verification, JobLoad.@Nullable Lateness jobs)
      throws IOException {
    for (OffsetDateTime time : faultTimes) {
      long nanos = EpochClock.toNanos(time.toInstant());
      Flags.checkUsage(
          spec,
          run.period().containsSecond(time.toEpochSecond()),
          "--fault-at " + time + " is outside the measured period");
      run.timeline().faults().add(new Fault("external", nanos, nanos));
    }
    JsonNode report = Report.createReport(run, verification, jobs);
    PrintWriter out = spec.commandLine().getOut();
    if (printsJson) {
      out.println(report.toPrettyString());
    } else {
      ReportText.printReport(report, out);
    }
    if (jsonFile != null) {
      Files.writeString(jsonFile, report.toPrettyString() + "\n");
    }
    return report.path("problems").isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
