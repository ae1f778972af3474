package io.orgledger.testkit.check;

import io.orgledger.testkit.history.FaultSpan;
import java.util.List;
import java.util.stream.Collectors;

/** Renders a result as one page without scripts or external resources. */
public final class HtmlReport {
  private static final String PAGE =
      """
      <!doctype html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>orgledger check: %1$s</title>
      <style>
      body { font: 14px/1.4 system-ui, sans-serif; color: #1f2328; background: #fff;
             max-width: 1100px; margin: 20px auto; padding: 0 16px }
      h1 { font-size: 22px; margin: 0 0 6px }
      p { margin: 2px 0; color: #59636e }
      svg { width: 100%%; margin: 10px 0; font-size: 11px; fill: #59636e }
      table { border-collapse: collapse; width: 100%% }
      th, td { text-align: left; vertical-align: top; padding: 3px 12px 3px 0;
               border-bottom: 1px solid #e5e8eb }
      code { display: block; font-size: 12px; white-space: pre-wrap; overflow-wrap: anywhere }
      .passed { color: #1a7f37 } .failed { color: #cf222e } .unchecked { color: #59636e }
      </style>
      <h1>orgledger check: <span class="%2$s">%1$s</span></h1>
      <p>%3$s</p>
      <p>%4$s</p>
      %5$s
      <table><tr><th>Result<th>Property<th>Checked
      %6$s</table>
      </html>
      """;

  private HtmlReport() {}

  public static String renderPage(CheckResult result, List<FaultSpan> faults) {
    Findings findings = result.getFindings();
    StringBuilder rows = new StringBuilder();
    for (Property property : Property.values()) {
      String style = findings.getCheckedCount(property) > 0 ? "passed" : "unchecked";
      rows.append(
          "<tr><td class=\"%s\">%s<td>%s%s<td>%s\n"
              .formatted(
                  findings.getViolationCount(property) > 0 ? "failed" : style,
                  findings.formatVerdict(property),
                  property.title,
                  findings.getExamples(property).stream()
                      .map(example -> "<code>" + escapeText(example) + "</code>")
                      .collect(Collectors.joining()),
                  result.describeCount(property)));
    }
    return PAGE.formatted(
        result.describeVerdict(),
        findings.countViolations() == 0 ? "passed" : "failed",
        result.describeRun(),
        result.describeLatency(),
        new TimelineChart(result.getTimeline()).renderSvg(faults),
        rows);
  }

  static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
