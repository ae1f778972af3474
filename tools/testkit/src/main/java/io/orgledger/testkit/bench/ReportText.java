package io.orgledger.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;

/** Prints a {@link Report} for a terminal, under the names of its JSON fields. */
public final class ReportText {
  private static final List<String> SECTIONS =
      List.of(
          "run",
          "writes",
          "counters",
          "cpu",
          "replicas",
          "deploy",
          "membership_per_replica_second",
          "store",
          "zonal_store",
          "store_by_directory",
          "dollars_per_million_writes",
          "store_after_fault",
          "store_per_moved_key");
  private static final List<String> COLUMNS =
      List.of("count", "p50", "p90", "p99", "p99_9", "p99_99", "max");
  private static final String LABEL_FORMAT = "%-30s";

  private ReportText() {}

  public static void printReport(JsonNode report, PrintWriter out) {
    new TimingText(out).printSections(report);
    SECTIONS.forEach(section -> printFields(section, report.path(section), out));
    report
        .path("machine_roles")
        .forEachEntry((role, cpu) -> printFields(role + "_machines", cpu, out));
    report.path("faults").forEach(fault -> printFields("fault", fault, out));
    printRow("latency_ms", COLUMNS, out);
    report.path("latency_ms").forEachEntry((name, row) -> printPercentiles(name, row, out));
    for (JsonNode fault : report.path("faults")) {
      if (fault.has("first_second_ms")) {
        String name = fault.path("name").asText() + "_first_second";
        printPercentiles(name, fault.path("first_second_ms"), out);
      }
      if (fault.has("other_keys_first_second_ms")) {
        printPercentiles("other_keys_first_second", fault.path("other_keys_first_second_ms"), out);
      }
    }
    printFields("verification", report.path("verification"), out);
    report.path("warnings").forEach(warning -> out.println("warning: " + warning.asText()));
    report.path("problems").forEach(problem -> out.println("problem: " + problem.asText()));
    out.printf(LABEL_FORMAT + "%s%n", "result", report.path("result").asText());
  }

  private static void printFields(String label, JsonNode section, PrintWriter out) {
    StringJoiner fields = new StringJoiner(" ");
    section.forEachEntry(
        (name, value) -> {
          if (value.isValueNode()) {
            fields.add(name + "=" + value.asText());
          }
        });
    if (fields.length() > 0) {
      out.printf(LABEL_FORMAT + "%s%n", label, fields);
    }
  }

  private static void printPercentiles(String name, JsonNode row, PrintWriter out) {
    printRow("  " + name, COLUMNS.stream().map(column -> row.path(column).asText()).toList(), out);
  }

  private static void printRow(String label, List<String> cells, PrintWriter out) {
    out.printf(LABEL_FORMAT, label);
    cells.forEach(cell -> out.printf("%10s", cell));
    out.println();
  }
}
