package io.orgledger.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Prints the sections of a {@link Report} that show where the time goes. */
final class TimingText {
  private static final int SECONDS_PER_LINE = 20;

  /** The JSON has further counters. */
  private static final List<String> MAIN_PROCESS_FIELDS =
      List.of("cpu_percent", "protocol_cpu_percent", "gc_percent", "saved_writes", "takeovers");

  private final PrintWriter out;

  TimingText(PrintWriter out) {
    this.out = out;
  }

  void printSections(JsonNode report) {
    JsonNode seconds = report.path("seconds");
    for (int start = 0; start < seconds.size(); start += SECONDS_PER_LINE) {
      out.printf("p99_ms from %3d s", start);
      for (int index = start; index < Math.min(seconds.size(), start + SECONDS_PER_LINE); index++) {
        out.printf(" %5d", Math.round(seconds.get(index).path("p99_ms").asDouble()));
      }
      out.println();
    }
    report
        .path("generators")
        .forEachEntry((name, fields) -> out.println("generator " + name + joinFields(fields)));
    report.path("periods").forEach(this::printPeriod);
    for (JsonNode phase : report.path("phases")) {
      out.println("phase" + joinFields(phase));
      printResources("  until_p90", phase.path("until_p90"), false);
      phase.path("last").forEach(last -> printResources("  last", last, false));
    }
  }

  private void printPeriod(JsonNode period) {
    out.println("period" + joinFields(period));
    JsonNode rows = period.path("stages_ms");
    if (!rows.isEmpty()) {
      out.printf("  %-30s", "stages_ms");
      rows.path("typical").fieldNames().forEachRemaining(name -> out.printf(" %7s", name));
      out.println();
    }
    rows.forEachEntry(
        (label, row) -> {
          out.printf("  %-30s", label);
          row.forEachEntry(
              (name, value) -> out.printf(" %" + Math.max(7, name.length()) + "s", value.asText()));
          out.println();
        });
    period.path("resources").forEachEntry((name, node) -> printResources("  " + name, node, true));
    printSlowest("  ", period);
    for (JsonNode second : period.path("worst_seconds")) {
      out.println("  worst" + joinFields(second));
      StringJoiner stages = new StringJoiner(" ", "    slowest: ", "").setEmptyValue("");
      for (Map.Entry<String, JsonNode> stage : second.at("/stages_ms/slowest").properties()) {
        if (stage.getValue().asDouble() >= 1) {
          stages.add(stage.getKey() + "=" + stage.getValue().asText());
        }
      }
      if (stages.length() > 0) {
        out.println(stages);
      }
      printSlowest("    ", second);
    }
  }

  /** Prints the names that the slowest writes share, and the resources of the first. */
  private void printSlowest(String indent, JsonNode parent) {
    parent
        .path("slowest_by")
        .forEachEntry(
            (property, shares) -> {
              StringJoiner names = new StringJoiner(", ", indent + "by " + property + ": ", "");
              shares.forEach(
                  share ->
                      names.add(share.path("name").asText() + " " + share.path("percent") + "%"));
              if (!shares.isEmpty()) {
                out.println(names + formatResources(shares.get(0), false));
              }
            });
  }

  private void printResources(String label, JsonNode node, boolean hasAllCounters) {
    if (!node.isEmpty()) {
      out.println(label + joinFields(node) + formatResources(node, hasAllCounters));
    }
  }

  private static String formatResources(JsonNode node, boolean hasAllCounters) {
    StringBuilder text = new StringBuilder();
    if (node.has("machine")) {
      text.append(" | machine").append(joinFields(node.path("machine")));
    }
    if (node.has("process")) {
      text.append(" | process");
      node.path("process")
          .forEachEntry(
              (name, value) -> {
                if (hasAllCounters || MAIN_PROCESS_FIELDS.contains(name)) {
                  text.append(' ').append(name).append('=').append(value.asText());
                }
              });
    }
    return text.toString();
  }

  private static String joinFields(JsonNode node) {
    StringBuilder text = new StringBuilder();
    node.forEachEntry(
        (name, value) -> {
          if (value.isValueNode()) {
            text.append(name.equals("name") ? " " : " " + name + "=").append(value.asText());
          }
        });
    return text.toString();
  }
}
