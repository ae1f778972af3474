package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;

/** Prints a listing as it arrives: as tab-separated columns, or as one JSON document. */
final class ListingPrinter {
  private final PrintWriter out;
  private final boolean asJson;
  private final String name;
  private final List<String> columns;
  private boolean hasBegun;

  ListingPrinter(PrintWriter out, boolean asJson, String name, List<String> columns) {
    this.out = out;
    this.asJson = asJson;
    this.name = name;
    this.columns = columns;
  }

  void printItem(JsonNode item) {
    if (!hasBegun) {
      printHeader();
    } else if (asJson) {
      out.println(",");
    }
    out.print(
        asJson ? item.toString() : String.join("\t", TextOutput.formatRow(item, columns)) + "\n");
  }

  /** Not called after a failure, so that an incomplete listing is not valid JSON. */
  void endListing() {
    if (!hasBegun) {
      printHeader();
    }
    if (asJson) {
      out.println("]}");
    }
    out.flush();
  }

  private void printHeader() {
    hasBegun = true;
    out.println(
        asJson ? "{\"" + name + "\":[" : String.join("\t", TextOutput.formatHeader(columns)));
  }
}
