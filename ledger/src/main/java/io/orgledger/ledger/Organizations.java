package io.orgledger.ledger;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Erasure;
import io.orgledger.api.IdCollisions;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.RepeatedEdits;
import io.orgledger.ledger.value.Rejections;

/** The operations on an organization as a whole. */
public final class Organizations {
  /**
   * Removes everything but the round, the version, the request ids, the invoice number and the
   * erasure count.
   */
  public static final Command<Empty, Empty> ERASE =
      newCommand(
              "org.erase",
              1,
              Codec.EMPTY,
              Codec.EMPTY,
              (transaction, none) -> eraseState(transaction))
          .asAdminOnly();

  private static final Codec<Boolean> PAUSED =
      Codec.of(paused -> new byte[paused ? 1 : 0], bytes -> bytes.length != 0);

  /** The same request as {@link #ERASE}. Returns whether the pause of a restore remains. */
  public static final Command<Empty, Boolean> ERASE_AND_GET_PAUSED =
      newCommand(
              "org.erase",
              1,
              Codec.EMPTY,
              PAUSED,
              (transaction, none) -> {
                eraseState(transaction);
                return transaction.isPaused();
              })
          .asAdminOnly();

  /** Stops jobs and webhooks, including those added later. An import starts paused. */
  public static final Command<Empty, Empty> PAUSE = newPauseCommand("org.pause", true);

  /** Runs the jobs and webhooks that became due during a pause. */
  public static final Command<Empty, Empty> RESUME = newPauseCommand("org.resume", false);

  public static final Query<Empty, Boolean> IS_PAUSED =
      newQuery("org.paused", 1, Codec.EMPTY, PAUSED, (view, none) -> view.isPaused());

  /** Returns the latest erasure; rejected with {@code not_found} if there has been none. */
  public static final Query<Empty, Erasure> GET_ERASURE =
      newQuery(
          "org.erasure",
          1,
          Codec.EMPTY,
          OrganizationCodecs.ERASURE,
          (view, none) -> getErasure(view));

  /** Returns the events that were counted although an earlier event had their id. */
  public static final Query<Empty, IdCollisions> GET_ID_COLLISIONS =
      newQuery(
          "org.id_collisions",
          1,
          Codec.EMPTY,
          OrganizationCodecs.ID_COLLISIONS,
          (view, none) -> view.getIdCollisions());

  private Organizations() {}

  private static Erasure getErasure(StateView view) {
    Erasure erasure = view.findErasure();
    if (erasure == null) {
      throw new RejectedException(Rejections.NOT_FOUND, "the organization has not been erased");
    }
    return erasure;
  }

  private static Empty eraseState(Transaction transaction) {
    transaction.clearKey();
    return Empty.INSTANCE;
  }

  private static Command<Empty, Empty> newPauseCommand(String name, boolean paused) {
    return newCommand(
        name,
        1,
        Codec.EMPTY,
        Codec.EMPTY,
        (transaction, none) -> {
          if (!paused && transaction.isPaused()) {
            RepeatedEdits.recordRestoreEnd(transaction);
          }
          transaction.setPaused(paused);
          return none;
        });
  }
}
