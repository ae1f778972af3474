package io.orgledger.ledger.invoice;

import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.value.Decimals;
import java.math.BigDecimal;

/** The validated price of one meter. */
interface MeterPrice {
  static MeterPrice parsePrice(UnitPrice input) {
    String field = "the price of " + input.getMeter();
    if (input.hasTiered()) {
      return new TierTable(field, input.getTiered())::priceQuantity;
    }
    BigDecimal unitPrice = Decimals.parseDecimal(field, input.getPrice());
    return (quantity, line) -> {
      line.setUnitPrice(Decimals.formatDecimal(unitPrice));
      return quantity.multiply(unitPrice);
    };
  }

  /** Returns the exact amount of {@code quantity}, and adds its derivation to {@code line}. */
  BigDecimal priceQuantity(BigDecimal quantity, InvoiceLine.Builder line);
}
