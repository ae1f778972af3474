package io.orgledger.ledger.invoice;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.EntryChange;
import io.orgledger.api.Transaction;
import io.orgledger.api.UndoneVersions;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.RestoreRequest;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.proto.UndoneMoves.Branch;
import io.orgledger.ledger.proto.UndoneMoves.Step;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.MeterSteps;
import io.orgledger.ledger.usage.UndoneTimerWrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stores the moves and timer writes that a restore undoes, for the meters of the invoices that it
 * inserts. They show whether such an invoice has billed an event that is recorded again.
 */
public final class UndoneMoveRecorder {
  private final Transaction transaction;
  private final Map<String, MeterRecord> recordsByMeter = new TreeMap<>();
  private final Map<Long, Invoice> formerInvoicesByNumber = new HashMap<>();
  private final List<UsageMove> moves = new ArrayList<>();

  /** An {@link UndoneMoves} without duplicates. */
  private static final class MeterRecord {
    final Set<Step> steps = new TreeSet<>(MeterSteps.ORDER);
    final Set<Branch> branches = new TreeSet<>(Comparator.comparingLong(Branch::getLastVersion));

    void addMoves(UndoneMoves undone) {
      steps.addAll(undone.getStepsList());
      branches.addAll(undone.getBranchesList());
    }
  }

  private UndoneMoveRecorder(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Takes the {@code changes} of a restore's plan, and the undone versions from before it. */
  public static void recordMoves(
      Transaction transaction,
      RestoreRequest request,
      List<EntryChange> changes,
      UndoneVersions formerUndone,
      List<Invoice> inserted) {
    var recorder = new UndoneMoveRecorder(transaction);
    for (Invoice invoice : inserted) {
      for (String meter : Invoices.getUsageSums(invoice).keySet()) {
        recorder.recordsByMeter.computeIfAbsent(meter, unused -> new MeterRecord());
      }
    }
    if (!recorder.recordsByMeter.isEmpty()) {
      for (UsageMove move : request.getUnrecordedMovesList()) {
        // It may have taken returned sums of any meter.
        recorder.moves.add(
            move.toBuilder().addAllReturnedSumMeters(recorder.recordsByMeter.keySet()).build());
      }
      changes.forEach(recorder::addFormerValue);
      recorder.storeRecords(MeterSteps.createBranch(transaction.getVersion() - 1, formerUndone));
      UndoneTimerWrites.storeWrites(
          transaction, UndoneTimerWrites.decodeWrites(request.getTimerWrites()));
    }
  }

  private void addFormerValue(EntryChange change) {
    String name = NAMESPACE.findLocalName(change.name());
    byte[] value = change.oldValue();
    if (name == null || value == null) {
      return;
    }
    if (name.startsWith(EntryNames.INVOICE_PREFIX)) {
      formerInvoicesByNumber.put(EntryNames.parseInvoiceNumber(name), Codecs.INVOICE.decode(value));
    } else if (name.startsWith(EntryNames.USAGE_MOVE_PREFIX)) {
      moves.add(UsageMoves.CODEC.decode(value));
    } else if (name.startsWith(EntryNames.UNDONE_MOVES_PREFIX)) {
      MeterRecord record =
          recordsByMeter.get(name.substring(EntryNames.UNDONE_MOVES_PREFIX.length()));
      if (record != null) {
        record.addMoves(MeterSteps.CODEC.decode(value));
      }
    }
  }

  private void storeRecords(Branch formerBranch) {
    for (UsageMove move : moves) {
      Invoice invoice = formerInvoicesByNumber.get(move.getInvoiceNumber());
      if (invoice == null) {
        invoice = InvoiceStore.findInvoice(transaction, move.getInvoiceNumber());
      }
      // An earlier restore may have removed the invoice of an unrecorded move.
      if (invoice != null) {
        MeterSteps.convertMove(move, invoice, recordsByMeter::containsKey)
            .forEach(
                (meter, step) -> requireNonNull(recordsByMeter.get(meter)).steps.add(step.build()));
      }
    }
    transaction.prefetch(
        recordsByMeter.keySet().stream().map(EntryNames.UNDONE_MOVES_PREFIX::concat).toList());
    recordsByMeter.forEach(
        (meter, record) -> {
          String name = EntryNames.UNDONE_MOVES_PREFIX + meter;
          UndoneMoves past = transaction.get(name, MeterSteps.CODEC);
          if (past != null) {
            record.addMoves(past);
          }
          record.branches.add(formerBranch);
          transaction.put(
              name,
              MeterSteps.CODEC,
              UndoneMoves.newBuilder()
                  .addAllSteps(record.steps)
                  .addAllBranches(record.branches)
                  .build());
        });
  }
}
