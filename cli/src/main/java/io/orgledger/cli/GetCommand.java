package io.orgledger.cli;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StateView;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.execution.EntryCursor;
import io.orgledger.internal.execution.StateReader;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.server.json.EntryJson;
import io.orgledger.server.json.UsageJson;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
  private static final int BATCH_SIZE = 4096;

  @Mixin StoreOptions store;

  @Parameters(paramLabel = "ORG", description = "The organization.")
  String org;

  @Option(
      names = "--entries",
      description =
          "Print all of the application's entries instead: JSON values, and the library's in base64.")
  boolean entriesRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Identifiers.checkOrg("ORG", org);
    Query<Empty, Consumer<JsonWriter>> query =
        Query.of(
            "get",
            1,
            Codec.EMPTY,
            // A store read uses no codec.
            Codec.of(unused -> new byte[0], unused -> json -> {}),
            (view, none) -> entriesRequested ? readEntries(view) : readUsage(view));
    try (StoreReader reader = StoreReader.open(store.getLocation())) {
      QueryResult<Consumer<JsonWriter>> result = reader.query(org, query, Empty.INSTANCE).join();
      JsonWriter json = new JsonWriter().beginObject();
      UsageJson.putPosition(json, org, result.round(), result.version());
      result.requireValue().accept(json);
      spec.commandLine().getOut().println(json.endObject());
    }
    return ExitCode.OK;
  }

  private static Consumer<JsonWriter> readUsage(StateView view) {
    UsageReport report = Usage.READ.execute(view, Empty.INSTANCE);
    boolean hasOthers = report.meters().isEmpty() && !readLibraryEntries(view, 1).isEmpty();
    return json -> {
      UsageJson.putMeters(json, report);
      putOtherEntries(json, hasOthers);
    };
  }

  private static Consumer<JsonWriter> readEntries(StateView view) {
    List<ApplicationEntry> jsonEntries =
        Entries.READ_ALL.execute(view, Empty.INSTANCE).getEntriesList();
    List<Entry> libraryEntries = readLibraryEntries(view, Integer.MAX_VALUE);
    boolean hasOthers =
        jsonEntries.isEmpty()
            && libraryEntries.isEmpty()
            && !view.callInNamespace(LedgerOperations.NAMESPACE, () -> view.scan(NameRange.ALL, 1))
                .isEmpty();
    return json -> {
      json.beginArray("entries");
      for (ApplicationEntry entry : jsonEntries) {
        EntryJson.putEntry(json.beginObject(), entry);
        json.endObject();
      }
      for (Entry entry : libraryEntries) {
        json.beginObject()
            .putText("name", entry.name())
            .putText("value_base64", Base64.getEncoder().encodeToString(entry.value()))
            .endObject();
      }
      putOtherEntries(json.endArray(), hasOthers);
    };
  }

  /** Returns at least {@code minCount} of the entries that are not the ledger's, or all of them. */
  private static List<Entry> readLibraryEntries(StateView view, int minCount) {
    List<Entry> entries = new ArrayList<>();
    Optional<EntryCursor> cursor = Optional.of(EntryCursor.AFTER_LEDGER);
    while (cursor.isPresent() && entries.size() < minCount) {
      EntryCursor.Batch batch =
          cursor.get().readBatch((StateReader) view, Math.min(minCount, BATCH_SIZE));
      batch.entries().stream()
          .filter(entry -> LedgerOperations.NAMESPACE.findLocalName(entry.name()) == null)
          .forEach(entries::add);
      cursor = batch.next();
    }
    return entries;
  }

  private static void putOtherEntries(JsonWriter json, boolean hasOthers) {
    if (hasOthers) {
      json.putBoolean("has_other_entries", true);
    }
  }
}
