package io.orgledger.cli;

import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.server.http.JsonWriter;
import io.orgledger.server.json.EntryJson;
import io.orgledger.server.json.UsageJson;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger get}. */
@Command(
    name = "get",
    description = "Print an organization's usage as JSON, from the store. Needs no replica.",
    footer = {
      "",
      "Example:",
      "  orgledger get --store s3://billing --endpoint http://127.0.0.1:9000 acme"
    })
final class GetCommand implements Callable<Integer> {
  @Mixin StoreOptions store;

  @Parameters(paramLabel = "ORG", description = "The organization.")
  String org;

  @Option(names = "--entries", description = "Print all of the application's entries instead.")
  boolean entriesRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Identifiers.checkIdentifier("ORG", org);
    if (entriesRequested) {
      printQuery(
          Entries.READ_ALL,
          (json, page) -> json.putObjects("entries", page.getEntriesList(), EntryJson::putEntry));
    } else {
      printQuery(Usage.READ, UsageJson::putMeters);
    }
    return ExitCode.OK;
  }

  private <R> void printQuery(Query<Empty, R> query, BiConsumer<JsonWriter, R> putMembers) {
    try (StoreReader reader = StoreReader.open(store.getLocation())) {
      QueryResult<R> result = reader.query(org, query, Empty.INSTANCE).join();
      JsonWriter json = new JsonWriter().beginObject();
      UsageJson.putPosition(json, org, result.round(), result.version());
      putMembers.accept(json, result.requireValue());
      spec.commandLine().getOut().println(json.endObject());
    }
  }
}
