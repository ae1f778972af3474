package io.orgledger.internal.embedded;

import io.orgledger.api.Application;
import io.orgledger.api.Command;
import io.orgledger.api.Namespace;
import io.orgledger.api.Pauses;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.execution.Format1Claim;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps another application out of a cluster, where it would own keys whose requests it cannot run.
 * The cluster records the command names of every replica that has started. Two releases of one
 * application share a name or an alias, and have commands in the same namespaces.
 */
final class ApplicationCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ApplicationCheck.class);
  private static final int MAX_LISTED_NAME_COUNT = 8;

  private ApplicationCheck() {}

  /**
   * Records the commands of {@code application} and whether it has internal outboxes, or throws if
   * it has none of the recorded commands, or none of a recorded namespace.
   */
  static void registerCommands(
      Bucket bucket, Application application, boolean missingCommandsAllowed) {
    Set<String> names = new TreeSet<>();
    for (Command<?, ?> command : application.getCommands()) {
      names.add(command.getName());
      names.addAll(command.getAliases());
    }
    // Every replica has these commands.
    names.remove(Format1Claim.COMMAND.getName());
    names.remove(Pauses.RESUME.getName());
    names.remove(Pauses.RESUME_MESSAGES.getName());
    names.removeAll(Pauses.RESUME.getAliases());
    Set<String> namespaces = new TreeSet<>();
    for (Command<?, ?> command : application.getCommands()) {
      if (names.contains(command.getName())) {
        Namespace namespace = command.getNamespace();
        namespaces.add(namespace == null ? "" : namespace.name());
      }
    }
    bucket.updateRecord(
        record -> {
          Set<String> recorded = new TreeSet<>(record.getCommandNamesList());
          if (!recorded.isEmpty() && Collections.disjoint(recorded, names)) {
            String message =
                ("cluster %s belongs to another application, with commands such as %s, and this"
                        + " replica has only others (%s): give each application its own store"
                        + " prefix, or keep one earlier command registered")
                    .formatted(bucket.getClusterId(), listFirst(recorded), listFirst(names));
            throw new UncheckedIOException(message, new IOException(message));
          }
          for (String namespace : record.getCommandNamespacesList()) {
            if (!missingCommandsAllowed && !namespaces.contains(namespace)) {
              recorded.removeAll(names);
              String message =
                  ("cluster %s uses the commands of %s, such as %s, and this replica has none of"
                          + " them, so it would refuse their requests on its keys: register them,"
                          + " or remove them from the cluster with --allow-missing-commands or"
                          + " setMissingCommandsAllowed")
                      .formatted(
                          bucket.getClusterId(),
                          namespace.isEmpty() ? "an application" : "the library " + namespace,
                          listFirst(recorded));
              throw new UncheckedIOException(message, new IOException(message));
            }
          }
          record.clearCommandNamespaces().addAllCommandNamespaces(namespaces);
          recorded.addAll(names);
          record.clearCommandNames().addAllCommandNames(recorded);
          if (!application.getMessages().isEmpty()
              || application.getOutboxes().stream()
                  .anyMatch(binding -> !binding.outbox().hasExternalReceiver())) {
            record.setHasInternalOutboxes(true);
          }
        });
    Set<String> missing = new TreeSet<>(bucket.getRecord().getCommandNamesList());
    missing.removeAll(names);
    if (!missing.isEmpty()) {
      LOG.warn(
          "this replica lacks {} commands that other releases have registered, such as {}",
          missing.size(),
          listFirst(missing));
    }
  }

  private static List<String> listFirst(Collection<String> names) {
    return names.stream().limit(MAX_LISTED_NAME_COUNT).toList();
  }
}
