package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.EntryChange;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RestorePlan;
import io.orgledger.api.UndoneVersions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.RestoreRequest;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.IncludedUsage;
import io.orgledger.ledger.usage.UndoneTimerWrites;
import io.orgledger.ledger.usage.UndoneTimerWrites.TimerWrite;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Reads the facts of a {@link RestoreRequest} from the change history. After a stale plan it reads
 * only the new changes, since the holder refuses other writes meanwhile.
 */
final class UndoneWriteScan {
  private final HistoryReader history;
  private final String org;
  private final List<TimerWrite> timerWrites = new ArrayList<>();
  private final Set<Long> voidedNumbers = new HashSet<>();
  private final List<UsageMove> unrecordedVoids = new ArrayList<>();

  /** The usage invoices that were created while the target was in effect. */
  private final Map<Long, Long> creationVersionsByNumber = new HashMap<>();

  /** The creations that have no {@link UsageMove}. */
  private final Map<Long, Change> unrecordedCreationsByNumber = new HashMap<>();

  /** What the restores of release 0.3.0 have undone. They recorded no moves. */
  private final List<UndoneVersions> unrecordedRestores = new ArrayList<>();

  private boolean isTargetUndone;
  private long scannedVersion;

  UndoneWriteScan(HistoryReader history, String org) {
    this.history = history;
    this.org = org;
  }

  /**
   * Reads nothing unless {@code plan} inserts an invoice with usage. The future fails with a {@link
   * RejectedException} if it is not known which usage of the target that invoice has billed.
   */
  CompletableFuture<RestoreRequest> createRequest(
      RestorePlan plan, Difference difference, List<Invoice> inserted) {
    RestoreRequest.Builder request =
        RestoreRequest.newBuilder().setPlan(ByteString.copyFrom(plan.content()));
    Set<String> meters =
        inserted.stream()
            .flatMap(invoice -> Invoices.getUsageSums(invoice).keySet().stream())
            .collect(Collectors.toSet());
    if (meters.isEmpty()) {
      return CompletableFuture.completedFuture(request.build());
    }
    long targetVersion = plan.targetVersion();
    long lastVersion = plan.current().version();
    return history
        .scanChanges(
            org,
            ChangeRange.ofVersionsAfter(Math.max(targetVersion, scannedVersion))
                .withLastVersion(lastVersion),
            change -> {
              addChange(change, targetVersion);
              return true;
            })
        .thenApply(
            position -> {
              scannedVersion = lastVersion;
              inserted.stream()
                  .filter(invoice -> !Invoices.getUsageSums(invoice).isEmpty())
                  .forEach(this::checkCreation);
              return addFacts(request, difference, meters).build();
            });
  }

  private void addChange(Change change, long targetVersion) {
    if (change.getCommandName().equals(Usage.RECORD.getName())) {
      return;
    }
    UndoneVersions undone = change.findUndoneVersions();
    if (undone != null) {
      isTargetUndone = undone.containsVersion(targetVersion);
      if (change.getCommandVersion() == 1) {
        unrecordedRestores.add(undone);
      }
      return;
    }
    List<EntryChange> entries = change.listEntries();
    Difference difference = Difference.ofEntries(entries);
    String timerId =
        change.getCommandName().equals(Jobs.FIRE.getName()) && !difference.jobs().isEmpty()
            ? difference.jobs().get(0).name()
            : IncludedUsage.findTimerId(entries);
    if (timerId != null) {
      for (RecordedEvent recorded : RecordedEvents.listEvents(change)) {
        UsageEvent event = recorded.event();
        timerWrites.add(
            new TimerWrite(
                timerId, event.meter(), event.timestamp().toEpochMilli(), change.getVersion()));
      }
    }
    for (Difference.Item<Invoice> item : difference.invoices()) {
      Invoice invoice = item.after();
      if (invoice != null && invoice.hasUsageBeforeMillis() && !isTargetUndone) {
        addInvoiceChange(invoice, item.before() == null, change, hasMove(entries));
      }
    }
  }

  private static boolean hasMove(List<EntryChange> entries) {
    String prefix = NAMESPACE.qualifyName(EntryNames.USAGE_MOVE_PREFIX);
    return entries.stream().anyMatch(entry -> entry.name().startsWith(prefix));
  }

  private void addInvoiceChange(Invoice invoice, boolean isNew, Change change, boolean hasMove) {
    long number = invoice.getNumber();
    if (isNew
        && creationVersionsByNumber.putIfAbsent(number, change.getVersion()) == null
        && !hasMove) {
      unrecordedCreationsByNumber.put(number, change);
    }
    if (invoice.getIsUsageReturned() && voidedNumbers.add(number) && !hasMove) {
      unrecordedVoids.add(
          UsageMove.newBuilder()
              .setKind(UsageMove.Kind.KIND_VOID)
              .setVersion(change.getVersion())
              .setInvoiceNumber(number)
              .setSequenceNumber(number)
              .build());
    }
  }

  /** The lines of {@code inserted} take the target's usage as if they had been created from it. */
  private void checkCreation(Invoice inserted) {
    Long version = creationVersionsByNumber.get(inserted.getNumber());
    if (version == null) {
      throw newRefusal(
          inserted,
          "an earlier restore has removed that invoice or the target: choose a target that was in effect when the invoice was created");
    }
    if (unrecordedRestores.stream().anyMatch(undone -> undone.containsVersion(version))) {
      throw newRefusal(
          inserted,
          "a restore by release 0.3.0 has undone its creation: choose a target after that restore");
    }
  }

  private static RejectedException newRefusal(Invoice invoice, String reason) {
    return new RejectedException(
        Rejections.INVALID_STATUS,
        "the restore must keep the invoice %s, whose usage in the target is not known, because %s"
            .formatted(InvalidInputException.quoteText(invoice.getId()), reason));
  }

  private RestoreRequest.Builder addFacts(
      RestoreRequest.Builder request, Difference difference, Set<String> meters) {
    for (Difference.Item<Invoice> item : difference.invoices()) {
      if (item.after() == null) {
        Invoice invoice = requireNonNull(item.before());
        Change creation = unrecordedCreationsByNumber.get(invoice.getNumber());
        if (creation != null) {
          request.addUnrecordedMoves(
              new InferredCreation(invoice, creation, meters).toStep().move());
        }
      }
    }
    return request
        .addAllUnrecordedMoves(unrecordedVoids)
        .setTimerWrites(
            UndoneTimerWrites.encodeWrites(
                timerWrites.stream().filter(write -> meters.contains(write.meter())).toList()));
  }
}
