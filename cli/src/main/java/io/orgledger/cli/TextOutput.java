package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Prints a JSON document as aligned text, so that both forms of a command have the same facts. */
final class TextOutput {
  private TextOutput() {}

  /** Prints the scalars of {@code document}, and then a section for each object or array in it. */
  static void printDocument(PrintWriter out, JsonNode document, boolean asJson) {
    if (asJson) {
      out.println(document);
      return;
    }
    printScalars(out, document, "");
    for (Map.Entry<String, JsonNode> member : document.properties()) {
      JsonNode value = member.getValue();
      if (value.isContainerNode() && !value.isEmpty()) {
        out.println();
        out.println(member.getKey() + ":");
        if (value.isObject()) {
          printScalars(out, value, "  ");
        } else {
          List<String> columns = value.get(0).properties().stream().map(Map.Entry::getKey).toList();
          List<List<String>> rows = new ArrayList<>(List.of(formatHeader(columns)));
          value.forEach(item -> rows.add(formatRow(item, columns)));
          printRows(out, rows, "  ");
        }
      }
    }
  }

  static List<String> formatHeader(List<String> columns) {
    return columns.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList();
  }

  static List<String> formatRow(JsonNode item, List<String> columns) {
    return columns.stream().map(name -> formatValue(item.path(name))).toList();
  }

  /**
   * Escapes control characters, so that users' text can neither add a line nor control a terminal.
   */
  static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (Character.isISOControl(unit)) {
        escaped.append('\\').append('u').append(HexFormat.of().toHexDigits(unit));
      } else {
        escaped.append(unit);
      }
    }
    return escaped.toString();
  }

  private static String formatValue(JsonNode value) {
    String text = value.isBigDecimal() ? value.decimalValue().toPlainString() : value.asText("");
    return text.isEmpty() ? "-" : escapeText(text);
  }

  private static void printScalars(PrintWriter out, JsonNode object, String indent) {
    printRows(
        out,
        object.properties().stream()
            .filter(member -> member.getValue().isValueNode())
            .map(member -> List.of(escapeText(member.getKey()), formatValue(member.getValue())))
            .toList(),
        indent);
  }

  private static void printRows(PrintWriter out, List<List<String>> rows, String indent) {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.get(0).size()];
    for (List<String> row : rows) {
      for (int index = 0; index < widths.length; index++) {
        widths[index] = Math.max(widths[index], row.get(index).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder(indent);
      for (int index = 0; index < widths.length - 1; index++) {
        line.append(row.get(index)).append(" ".repeat(widths[index] - row.get(index).length() + 2));
      }
      out.println(line.append(row.get(widths.length - 1)));
    }
  }
}
