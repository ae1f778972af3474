package io.orgledger.ledger.webhook;

import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.ledger.value.Rejections;
import java.time.Duration;
import java.time.Instant;

/** The time from a collection's first attempt in which the provider remembers its webhook id. */
public final class DeduplicationWindow {
  private static final Duration LENGTH = RetryPolicy.DEFAULT.maxAge();

  private DeduplicationWindow() {}

  public static boolean hasEnded(StateView view, Instant firstAttemptTime) {
    return !view.getTime().isBefore(firstAttemptTime.plus(LENGTH));
  }

  /** Returns the refusal to resend {@code webhookId} after its window. */
  public static RejectedException newConfirmationError(String webhookId) {
    return new RejectedException(
        Rejections.CONFIRMATION_REQUIRED,
        "collection "
            + webhookId
            + " has no recorded answer and may be over "
            + LENGTH.toHours()
            + " hours old, so resending it could charge twice; look the id up at the provider,"
            + " and if it has no charge, send a new request with confirm_not_charged=true");
  }
}
