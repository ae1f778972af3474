package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.invoice.Invoices;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second restore keeps the invoice of an undone event, and the one that has credited it. */
class RepeatedCreditTest extends PastReadFixture {
  @BeforeEach
  void restoreAcrossChargeAndCredit() {
    startReplica();
    long version = saveEvent("first", 1, day);
    saveEvent("undone", 500, day);
    createInvoice("charge", day.plusSeconds(3600));
    saveCommand(ORG, Invoices.PAY, "charge");
    restoreVersion(version);
    saveEvent("next", 1000, day.plusSeconds(5400));
    createInvoice("credit", day.plusSeconds(7200));
    saveCommand(ORG, Invoices.PAY, "credit");
    restoreVersion(version);
    saveEvent("next", 1000, day.plusSeconds(5400));
    createInvoice("earlier", day.plusSeconds(3600));
  }

  @Test
  @ExpectedFailure(message = "the total of the earlier period")
  void creditsUndoneEventOnce() {
    assertThat(getInvoice("earlier").getTotal()).as("the total of the earlier period").isZero();
  }

  @Test
  void laterInvoiceOffsetsEarlierOne() {
    createInvoice("later", day.plusSeconds(7200));

    assertThat(getInvoice("earlier").getTotal() + getInvoice("later").getTotal()).isZero();
  }
}
