package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.testkit.bench.InvoiceVerifier.SentEvent;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InvoiceVerifierTest {
  private static final long BEFORE_MILLIS = 1_000_000;
  private static final long CREATED_MILLIS = BEFORE_MILLIS + 500;

  private final InvoiceVerifier verifier = new InvoiceVerifier(Map.of("m", 100L));

  @Test
  void acceptsOnlyTheAmountsThatTheEventsAllow() {
    verifier.recordAttempt("previous quarter hour", new SentEvent("m", 1, 899_999, 900_050));
    verifier.recordAttempt("last quarter hour", new SentEvent("m", 10, 900_000, 900_050));
    assertThat(listAcceptedAmounts()).containsExactly(111);

    verifier.recordAttempt("next period", new SentEvent("m", 30, BEFORE_MILLIS, Long.MAX_VALUE));
    assertThat(listAcceptedAmounts()).containsExactly(101, 111);

    verifier.recordAttempt("next period", new SentEvent("m", 30, BEFORE_MILLIS, BEFORE_MILLIS));
    assertThat(listAcceptedAmounts()).containsExactly(101);
  }

  private IntStream listAcceptedAmounts() {
    return IntStream.range(0, 300)
        .filter(
            amount ->
                verifier.findMismatch(
                        Invoice.newBuilder()
                            .setCreatedAtMillis(CREATED_MILLIS)
                            .setUsageBeforeMillis(BEFORE_MILLIS)
                            .addLines(InvoiceLine.newBuilder().setMeter("m").setAmount(amount))
                            .build())
                    == null);
  }
}
