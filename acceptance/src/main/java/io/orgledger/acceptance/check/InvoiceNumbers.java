package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.INVOICES;

import io.orgledger.acceptance.history.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The invoice numbers of one organization, which have no gap except at a promotion's cut. */
final class InvoiceNumbers {
  private final Findings findings;
  private final long lastLostNumber;
  private final List<Long> numbers = new ArrayList<>();

  /** The first invoice above this version may skip numbers. */
  private long gapVersion;

  InvoiceNumbers(Findings findings, long gapVersion, long lastLostNumber) {
    this.findings = findings;
    this.gapVersion = gapVersion;
    this.lastLostNumber = lastLostNumber;
  }

  static InvoiceNumbers createWithoutGap(Findings findings) {
    return new InvoiceNumbers(findings, Long.MAX_VALUE, 0);
  }

  void addInvoice(Call creation) {
    long number = creation.response().path("number").asLong();
    long lastNumber = getNumber(0);
    if (creation.getVersion() > gapVersion) {
      gapVersion = Long.MAX_VALUE;
      findings.checkThat(
          INVOICES,
          number > Math.max(lastNumber, lastLostNumber),
          "a number above all that the lost primary gave",
          Math.max(lastNumber, lastLostNumber),
          creation);
      numbers.add(number);
    } else {
      findings.checkEqual(INVOICES, "number", lastNumber + 1, number, creation);
      numbers.add(lastNumber + 1);
    }
  }

  List<Long> listNewest(int count) {
    return IntStream.range(0, count).mapToObj(this::getNumber).toList();
  }

  private long getNumber(int indexFromEnd) {
    return indexFromEnd < numbers.size() ? numbers.get(numbers.size() - 1 - indexFromEnd) : 0;
  }
}
