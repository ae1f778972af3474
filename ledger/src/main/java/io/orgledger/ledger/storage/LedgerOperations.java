package io.orgledger.ledger.storage;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import java.util.function.BiFunction;

/**
 * Defines operations that run in the ledger's namespace, also when a command of the application
 * includes them. The arguments are those of {@link Command#of} and {@link Query#of}.
 */
public final class LedgerOperations {
  public static final Namespace NAMESPACE = new Namespace("ledger");

  private LedgerOperations() {}

  public static <I, R> Command<I, R> newCommand(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<Transaction, I, R> function) {
    return Command.of(name, version, inputCodec, resultCodec, function).inNamespace(NAMESPACE);
  }

  public static <I, R> Query<I, R> newQuery(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<StateView, I, R> function) {
    return Query.of(
        name,
        version,
        inputCodec,
        resultCodec,
        (view, input) -> view.callInNamespace(NAMESPACE, () -> function.apply(view, input)));
  }

  public static <M, A> Outbox.Completion<M, A> newCompletion(Outbox.Completion<M, A> completion) {
    return (transaction, id, message, answer) ->
        transaction.runInNamespace(
            NAMESPACE, () -> completion.complete(transaction, id, message, answer));
  }
}
