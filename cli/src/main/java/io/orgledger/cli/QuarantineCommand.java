package io.orgledger.cli;

import io.orgledger.api.Application;
import io.orgledger.api.Quarantine;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.server.json.ClusterJson;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger quarantine}. */
@Command(
    name = "quarantine",
    description = {
      "List, add or release the operations that no replica runs on a key.",
      "Needs no replica. Running ones apply a change within 5 s."
    },
    footer = {
      "",
      "Example:",
      "  orgledger quarantine release --store s3://billing/prod job.fire acme"
    })
final class QuarantineCommand implements Callable<Integer> {
  enum Action {
    LIST,
    ADD,
    RELEASE
  }

  @Mixin StoreOptions store;

  @Parameters(index = "0", paramLabel = "ACTION", description = "list, add or release.")
  Action action;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "OPERATION",
      description = "The name of a command or query, or outbox:NAME.")
  String operation = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "KEY",
      description = "The key, which in the ledger is the organization.")
  @Nullable String key;

  @Option(names = "--all-keys", description = "In place of KEY: one item for every key.")
  boolean allKeys;

  @Option(
      names = "--reason",
      defaultValue = "an operator added it",
      paramLabel = "TEXT",
      description = "For add: the text that callers and 'explain' get.")
  String reason;

  @Option(names = "--json", description = "For list: print JSON.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    if (action == Action.LIST) {
      Flags.checkUsage(spec, operation.isEmpty() && !allKeys, "list takes no OPERATION or key");
    } else {
      Flags.checkUsage(
          spec,
          !operation.isEmpty() && allKeys == (key == null),
          "expected OPERATION, and either KEY or --all-keys");
    }
    PrintWriter out = spec.commandLine().getOut();
    try (Quarantine quarantine = Quarantine.open(store.getLocation())) {
      switch (action) {
        case LIST -> printItems(out, quarantine.listItems());
        case ADD -> addItems(out, quarantine);
        case RELEASE -> releaseItems(out, quarantine);
      }
    }
    return ExitCode.OK;
  }

  private void addItems(PrintWriter out, Quarantine quarantine) {
    for (String name : listOperationNames()) {
      String item = describeItem(key, name);
      out.println(
          quarantine.addItem(key, name, reason)
              ? "quarantined " + item
              : item + " is already quarantined");
    }
    warnIfUnknown();
  }

  private void releaseItems(PrintWriter out, Quarantine quarantine) {
    boolean hasReleased = false;
    for (String name : listOperationNames()) {
      if (quarantine.releaseItem(key, name)) {
        hasReleased = true;
        out.println("released " + describeItem(key, name));
      }
    }
    if (!hasReleased) {
      throw new IllegalArgumentException(
          "the quarantine has no item for " + describeItem(key, operation));
    }
  }

  /**
   * Includes the aliases of a ledger command, since a holder of an earlier release has only those.
   */
  private List<String> listOperationNames() {
    List<String> names = new ArrayList<>(List.of(operation));
    Ledger.newApplication().getCommands().stream()
        .filter(command -> command.getName().equals(operation))
        .forEach(command -> names.addAll(command.getAliases()));
    return names;
  }

  /**
   * The bucket does not record the operations of an embedding application, so any name is valid.
   */
  private void warnIfUnknown() {
    Application ledger =
        Application.newBuilder()
            .addAll(Ledger.newApplication())
            .addAll(Transfers.newApplication())
            .build();
    Set<String> names = new TreeSet<>();
    ledger.getCommands().forEach(command -> names.add(command.getName()));
    ledger.getCommands().forEach(command -> names.addAll(command.getAliases()));
    ledger.getMessages().forEach(message -> names.add(message.command().getName()));
    ledger.getQueries().forEach(query -> names.add(query.getName()));
    ledger.getOutboxes().forEach(binding -> names.add("outbox:" + binding.outbox().name()));
    if (!names.contains(operation)) {
      spec.commandLine()
          .getErr()
          .printf(
              "warning: the ledger has no operation %s, so this item stops nothing unless your application defines it. The ledger's operations: %s%n",
              TextOutput.escapeText(operation), String.join(", ", names));
    }
  }

  private void printItems(PrintWriter out, List<Quarantine.Item> items) {
    if (jsonRequested) {
      JsonWriter json = new JsonWriter().beginObject();
      ClusterJson.putQuarantine(json, items, /* withStacks= */ true);
      out.println(json.endObject());
    } else if (items.isEmpty()) {
      out.println("nothing is quarantined");
    } else {
      for (Quarantine.Item item : items) {
        out.printf(
            "%s since %s: %s%n",
            describeItem(item.key(), item.operation()),
            item.time(),
            TextOutput.escapeText(item.reason()));
        item.stack().forEach(frame -> out.println("    at " + TextOutput.escapeText(frame)));
      }
    }
  }

  private static String describeItem(@Nullable String key, String operation) {
    return TextOutput.escapeText(
        operation + (key == null ? " on all keys" : " on key \"" + key + "\""));
  }
}
