package io.orgledger.ledger.entry;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.NameRange;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Addition;
import io.orgledger.ledger.proto.Transfer;
import io.orgledger.ledger.proto.TransferRequest;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import org.jspecify.annotations.Nullable;

/**
 * Moves an amount between the entries of two organizations. The sender debits its entry and sends
 * the credit as a message. If the receiver rejects that, the sender refunds the amount.
 */
public final class Transfers {
  private static final Codec<Transfer> TRANSFER_CODEC = Codecs.of(Transfer::parseFrom);

  /** Debits the sender, and returns the pending transfer. */
  public static final Command<TransferRequest, Transfer> CREATE =
      newCommand(
          "transfer.create",
          1,
          Codecs.of(TransferRequest::parseFrom),
          TRANSFER_CODEC,
          Transfers::createTransfer);

  /** Reads a transfer by its number, at its sender. */
  public static final Query<Long, Transfer> GET =
      newQuery("transfer.get", 1, Codec.LONG, TRANSFER_CODEC, Transfers::getTransfer);

  private static final Command<Transfer, Empty> CREDIT =
      newCommand("transfer.credit", 1, TRANSFER_CODEC, Codec.EMPTY, Transfers::applyCredit);

  /** A sender keeps this many of its latest transfers, in about 10 MB of its state. */
  private static final int KEPT_TRANSFER_COUNT = 100_000;

  private static final int MIN_FEATURE_LEVEL = 3;

  private Transfers() {}

  /**
   * Returns the definitions to register beside the ledger's. They make the cluster's exports wait
   * for a consistent cut, and refuse partitions.
   */
  public static Application newApplication() {
    return Application.newBuilder()
        .addCommand(CREATE)
        .addQuery(GET)
        .addMessage(CREDIT, Transfers::completeTransfer)
        .build();
  }

  /** Checks everything that does not depend on the state of {@code fromOrg}. */
  public static TransferRequest checkRequest(String fromOrg, TransferRequest request) {
    Identifiers.checkIdentifier("from.name", request.getFromName());
    Identifiers.checkIdentifier("to.org", request.getToOrg());
    Identifiers.checkIdentifier("to.name", request.getToName());
    Decimals.parseDecimal("from.min", request.getMin());
    if (Decimals.parseDecimal("amount", request.getAmount()).signum() <= 0) {
      throw new InvalidInputException("amount", "be positive", request.getAmount());
    }
    if (fromOrg.equals(request.getToOrg()) && request.getFromName().equals(request.getToName())) {
      throw new InvalidInputException("from and to must not be the same entry");
    }
    return request;
  }

  private static Transfer createTransfer(Transaction transaction, TransferRequest request) {
    checkRequest(transaction.getKey(), request);
    if (transaction.getFeatureLevel() < MIN_FEATURE_LEVEL) {
      throw new RejectedException(
          Rejections.INVALID_STATUS, "transfers need feature level " + MIN_FEATURE_LEVEL);
    }
    checkEntryExists(transaction, request.getFromName());
    String debit =
        Decimals.formatDecimal(Decimals.parseDecimal("amount", request.getAmount()).negate());
    Transactions.applyAddition(
        transaction,
        request.getFromName(),
        Addition.newBuilder().setAmount(debit).setMin(request.getMin()).build());
    transaction.skipLostValues(EntryNames.LAST_TRANSFER_NUMBER, EntryNames.TRANSFER_NUMBER_OFFSET);
    long number = transaction.add(EntryNames.LAST_TRANSFER_NUMBER, 1);
    Transfer transfer = Transfer.newBuilder().setNumber(number).setRequest(request).build();
    String messageId = transaction.send(request.getToOrg(), CREDIT, transfer);
    transaction.put(
        EntryNames.ofTransfer(number),
        TRANSFER_CODEC,
        transfer.toBuilder().setMessageId(messageId).build());
    deleteOldestTransfer(transaction, number);
    return transfer;
  }

  static void deleteOldestTransfer(Transaction transaction, long newestNumber) {
    long offset = transaction.getLong(EntryNames.TRANSFER_NUMBER_OFFSET);
    if (newestNumber - offset <= KEPT_TRANSFER_COUNT) {
      return;
    }
    String name = EntryNames.ofTransfer(newestNumber - KEPT_TRANSFER_COUNT);
    if (transaction.get(name) != null) {
      transaction.delete(name);
    } else if (offset != 0) {
      // That number was skipped, so the oldest transfer precedes the loss.
      transaction
          .scan(new NameRange(EntryNames.ofTransfer(0), name), 1)
          .forEach(oldest -> transaction.delete(oldest.name()));
    }
  }

  /** The entry must exist, so that no amount goes to a misspelled or erased organization. */
  private static Empty applyCredit(Transaction transaction, Transfer transfer) {
    checkEntryExists(transaction, transfer.getRequest().getToName());
    addAmount(transaction, transfer.getRequest().getToName(), transfer);
    return Empty.INSTANCE;
  }

  private static void completeTransfer(
      Transaction transaction, String toOrg, Transfer transfer, @Nullable String rejectionCode) {
    Transfer.Builder completed = transfer.toBuilder().setStatus(Transfer.Status.STATUS_COMPLETED);
    if (rejectionCode != null) {
      addAmount(transaction, transfer.getRequest().getFromName(), transfer);
      completed.setStatus(Transfer.Status.STATUS_REFUNDED).setRejectionCode(rejectionCode);
    }
    String name = EntryNames.ofTransfer(transfer.getNumber());
    if (transaction.get(name) != null) {
      transaction.put(name, TRANSFER_CODEC, completed.build());
    }
  }

  private static void addAmount(Transaction transaction, String name, Transfer transfer) {
    Transactions.applyAddition(
        transaction,
        name,
        Addition.newBuilder().setAmount(transfer.getRequest().getAmount()).build());
  }

  private static void checkEntryExists(StateView view, String name) {
    if (Entries.findEntry(view, name) == null) {
      throw Rejections.newNotFound("entry", name);
    }
  }

  private static Transfer getTransfer(StateView view, long number) {
    Transfer stored = view.get(EntryNames.ofTransfer(number), TRANSFER_CODEC);
    if (stored == null) {
      throw Rejections.newNotFound("transfer", Long.toString(number));
    }
    OutboxEntry message =
        stored.getMessageId().isEmpty() ? null : view.findPendingMessage(stored.getMessageId());
    return stored.toBuilder()
        .clearMessageId()
        .setLastError(message == null ? "" : message.lastError())
        .build();
  }
}
