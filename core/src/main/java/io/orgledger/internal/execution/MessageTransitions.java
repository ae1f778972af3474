package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.Application.MessageBinding;
import io.orgledger.api.Application.OutboxBinding;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.proto.MessageAttempt;
import io.orgledger.internal.proto.MessageReceipt;
import io.orgledger.internal.proto.MessageReceipts;
import io.orgledger.internal.proto.StoredMessage;
import io.orgledger.internal.store.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers messages as the entries of one internal outbox (safety rule 58). The receiver decides
 * each message once, and stores the outcome as a receipt, which answers every later attempt. It
 * drops a receipt once an attempt shows that the sender has completed that message. The sender's
 * {@link MessageWindow} bounds the others.
 *
 * <p>A receipt would create a receiver that has no entry. Such a key therefore saves the rejection
 * of a first attempt under its request id, and stays vacant. That completes the message only if no
 * further attempt has started.
 */
final class MessageTransitions {
  /** A message is never parked: its sender may have given up an amount. */
  static final Outbox.RetryPolicy RETRY_POLICY =
      new Outbox.RetryPolicy(
          /* attemptTimeout= */ Duration.ofSeconds(5),
          /* initialBackoff= */ Duration.ofMillis(250),
          /* maxBackoff= */ Duration.ofSeconds(30),
          /* maxAge= */ Duration.ofDays(36_500));

  private static final long SUBMIT_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** The code of that saved rejection, whose message is the code of the command's rejection. */
  static final String FIRST_ATTEMPT_REJECTED = "orgledger.first_attempt_rejected";

  final Command<MessageAttempt, MessageReceipt> receiveCommand =
      Command.of(
          Messages.RECEIVE_COMMAND,
          1,
          MessageTable.createCodec(MessageAttempt.parser()),
          MessageTable.createCodec(MessageReceipt.parser()),
          this::receiveMessage);

  private final Outbox<StoredMessage, MessageReceipt> outbox =
      Outbox.of(
              MessageTable.OUTBOX_NAME,
              MessageTable.createCodec(StoredMessage.parser()),
              receiveCommand.getResultCodec(),
              this::completeMessage)
          .withRetryPolicy(RETRY_POLICY);

  private final List<MessageBinding<?>> bindings;
  private final Scheduler scheduler;
  private final InvocationInterceptor interceptor;

  MessageTransitions(
      List<MessageBinding<?>> bindings, Scheduler scheduler, InvocationInterceptor interceptor) {
    this.bindings = bindings;
    this.scheduler = scheduler;
    this.interceptor = interceptor;
  }

  /**
   * Returns the outbox to register. Its attempts use {@link #createHandler} in place of its own.
   */
  OutboxBinding<?, ?> getOutboxBinding() {
    return new OutboxBinding<>(
        outbox,
        delivery -> {
          throw new IllegalStateException("the attempt of a message has no direct handler");
        });
  }

  /** Returns the handler of one attempt, which submits the message to its receiver. */
  OutboxTransitions.DirectHandler createHandler(
      String senderKey, MessageAttempt header, Submitter submitter) {
    return (encodedMessage, onAnswer, onError) -> {
      StoredMessage message = outbox.messageCodec().decode(encodedMessage.toByteArray());
      MessageAttempt attempt =
          header.toBuilder().setSenderKey(senderKey).setMessage(message).build();
      RandomGenerator random = scheduler.getRandom();
      // With a timestamp, a delayed copy is refused also after its saved rejection has expired.
      Long timestampMillis = header.getIsFirst() ? scheduler.getWallMillis() : null;
      var requestId = new RequestId(random.nextLong(), random.nextInt(), timestampMillis);
      submitter.submit(
          Messages.encodeWrite(
              Write.of(message.getReceiverKey(), requestId, receiveCommand, attempt)),
          SUBMIT_TIMEOUT_NANOS,
          response -> {
            // After an erasure, the duplicate of a resend has no result, which would read as
            // "applied".
            WriteResult<MessageReceipt> result =
                Messages.decodeWriteResult(response, receiveCommand.getResultCodec());
            MessageReceipt receipt = result.value();
            if (receipt != null) {
              onAnswer.accept(receipt.toByteString());
            } else if (response.getRejected()
                && response.getErrorCode().equals(FIRST_ATTEMPT_REJECTED)) {
              onAnswer.accept(
                  MessageReceipt.newBuilder()
                      .setRejectionCode(response.getErrorMessage())
                      .setCoversOnlyFirstAttempt(true)
                      .build()
                      .toByteString());
            } else {
              onError.accept(result.errorCode() + ": " + result.errorMessage());
            }
          });
    };
  }

  /** A rejection that this command throws decides only the attempt. */
  private MessageReceipt receiveMessage(Transaction publicTransaction, MessageAttempt attempt) {
    var transaction = (StateTransaction) publicTransaction;
    StoredMessage message = attempt.getMessage();
    long sequence = message.getSequence();
    MessageReceipts receipts = MessageTable.openReceipts(transaction, attempt.getSenderKey());
    if (receipts == null) {
      return MessageReceipt.newBuilder().setRejectionCode(ErrorCodes.LIMIT_EXCEEDED).build();
    }
    MessageReceipt.Builder receipt =
        MessageReceipt.newBuilder()
            .setSequence(sequence)
            .setMessageHash((int) Hashing.xxh3_64().hashBytesToLong(message.toByteArray()));
    MessageReceipt stored = findReceipt(receipts, sequence);
    if (stored != null && stored.getMessageHash() == receipt.getMessageHash()) {
      return stored;
    }
    CompletedSequences completed = CompletedSequences.of(receipts);
    if (stored != null || completed.contains(sequence)) {
      // Only a sender that has lost writes, as by a restore of it alone, still waits for this.
      throw new RejectedException(
          ErrorCodes.MESSAGE_CONFLICT,
          "the receiver has had another or a later state of the sender's message " + sequence);
    }
    // A holder of release 0.3.0 would ignore the gaps, and apply their messages again.
    boolean storesGaps = transaction.getFeatureLevel() >= FeatureLevel.LEVEL_4.getNumber();
    completed = completed.merge(CompletedSequences.of(attempt, storesGaps));
    MessageReceipts.Builder next = completed.dropReceipts(receipts);
    // Never true once the gaps are stored, since an attempt is in its sender's window.
    if (next.getReceiptsCount() >= MessageWindow.SIZE
        && sequence - completed.getEndSequence() >= MessageWindow.SIZE) {
      throw new RejectedException(
          ErrorCodes.UNAVAILABLE,
          "the sender must first complete its message " + completed.firstPending());
    }
    String rejectionCode = runCommand(transaction, findBinding(transaction, message), message);
    if (rejectionCode != null) {
      if (attempt.getIsFirst() && wasEmpty(transaction)) {
        throw new RejectedException(FIRST_ATTEMPT_REJECTED, rejectionCode);
      }
      receipt.setRejectionCode(rejectionCode);
    }
    MessageTable.putReceipts(
        transaction, attempt.getSenderKey(), next.addReceipts(receipt).build());
    return receipt.build();
  }

  private static boolean wasEmpty(StateTransaction transaction) {
    return readPrevious(transaction).overlay.scan("", null, Direction.ASCENDING, 1).isEmpty();
  }

  /** Returns a view without the changes of {@code transaction}. */
  private static StateReader readPrevious(StateTransaction transaction) {
    return transaction.restartTransaction(transaction.overlay.pins);
  }

  private static @Nullable MessageReceipt findReceipt(MessageReceipts receipts, long sequence) {
    return receipts.getReceiptsList().stream()
        .filter(receipt -> receipt.getSequence() == sequence)
        .findFirst()
        .orElse(null);
  }

  /** Returns the code of a final rejection, or null if the command is applied. */
  private static <I> @Nullable String runCommand(
      StateTransaction transaction, MessageBinding<I> binding, StoredMessage message) {
    I input = binding.command().getInputCodec().decode(message.getInput().toByteArray());
    try {
      Object unused = binding.command().execute(transaction, input);
      return null;
    } catch (RejectedException e) {
      String code = Writes.truncateError(e.getCode());
      if (!ErrorCodes.isSavedRejection(code)) {
        throw e;
      }
      if (transaction.hasReadTime() && transaction.time.getWidthMillis() > 0) {
        StateTransaction trial = transaction.restartAtLatestTime();
        try {
          if (runCommand(trial, binding, message) == null) {
            throw new RejectedException(
                ErrorCodes.UNAVAILABLE, "only one of the receiver's clocks rejects the message");
          }
        } finally {
          trial.close();
        }
      }
      return code;
    }
  }

  private void completeMessage(
      Transaction transaction, String id, StoredMessage message, MessageReceipt receipt) {
    if (receipt.getCoversOnlyFirstAttempt()) {
      OutboxEntry entry = readPrevious((StateTransaction) transaction).findPendingMessage(id);
      if (requireNonNull(entry).attemptCount() > 1) {
        throw new RejectedException(ErrorCodes.UNAVAILABLE, "a later attempt may be applied");
      }
    }
    MessageTable.recordWrite((StateTransaction) transaction);
    runCompletion(transaction, findBinding(transaction, message), message, receipt);
  }

  private static <I> void runCompletion(
      Transaction transaction,
      MessageBinding<I> binding,
      StoredMessage message,
      MessageReceipt receipt) {
    I input = binding.command().getInputCodec().decode(message.getInput().toByteArray());
    String rejectionCode = receipt.hasRejectionCode() ? receipt.getRejectionCode() : null;
    Runnable complete =
        () ->
            binding
                .completion()
                .complete(transaction, message.getReceiverKey(), input, rejectionCode);
    Namespace namespace = binding.command().getNamespace();
    if (namespace == null) {
      complete.run();
    } else {
      transaction.runInNamespace(namespace, complete);
    }
  }

  /** Also makes the rest of this run count as the message's command in the quarantine. */
  private MessageBinding<?> findBinding(Transaction transaction, StoredMessage message) {
    interceptor.checkNotQuarantined(transaction.getKey(), message.getCommand());
    MessageBinding<?> binding = findBinding(message, command -> List.of(command.getName()));
    binding = binding != null ? binding : findBinding(message, Command::getAliases);
    if (binding == null) {
      throw new RejectedException(
          ErrorCodes.UNSUPPORTED_COMMAND,
          OperationTable.describeUnsupported(message.getCommand(), message.getCommandVersion()));
    }
    interceptor.checkNotQuarantined(transaction.getKey(), binding.command().getName());
    interceptor.checkNotQuarantined(transaction.getKey(), binding.command().getAliases());
    interceptor.guard().setOperation(binding.command().getName());
    return binding;
  }

  private @Nullable MessageBinding<?> findBinding(
      StoredMessage message, Function<Command<?, ?>, List<String>> nameLister) {
    for (MessageBinding<?> binding : bindings) {
      if (binding.command().getVersion() == message.getCommandVersion()
          && nameLister.apply(binding.command()).contains(message.getCommand())) {
        return binding;
      }
    }
    return null;
  }
}
