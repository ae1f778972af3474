package io.orgledger.ledger.invoice;

import io.orgledger.api.RejectedException;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Tier;
import io.orgledger.ledger.proto.TierMode;
import io.orgledger.ledger.proto.TieredPrice;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A graduated or volume price, whose tiers cover every positive quantity. */
final class TierTable {
  private final TierMode mode;
  private final List<Range> ranges = new ArrayList<>();

  /** The quantities above {@code start} up to {@code end}, which is null in the last tier. */
  private record Range(BigDecimal start, @Nullable BigDecimal end, BigDecimal unitPrice) {
    /** Adds this tier's charge for {@code quantity} to {@code line}, and returns its amount. */
    BigDecimal addCharge(BigDecimal quantity, InvoiceLine.Builder line) {
      Tier.Builder tier = Tier.newBuilder().setUnitPrice(Decimals.formatDecimal(unitPrice));
      if (end != null) {
        tier.setUpTo(Decimals.formatDecimal(end));
      }
      BigDecimal amount = quantity.multiply(unitPrice);
      line.addTierChargesBuilder()
          .setTier(tier)
          .setQuantity(Decimals.formatDecimal(quantity))
          .setAmount(Decimals.formatDecimal(amount));
      return amount;
    }
  }

  /** Validates {@code price}, which errors call {@code field}. */
  TierTable(String field, TieredPrice price) {
    mode = price.getMode();
    if (mode != TierMode.TIER_MODE_GRADUATED && mode != TierMode.TIER_MODE_VOLUME) {
      throw new InvalidInputException(field + " must have the mode graduated or volume");
    }
    if (price.getTiersCount() == 0) {
      throw new InvalidInputException(field + " must have at least one element in tiers");
    }
    BigDecimal start = BigDecimal.ZERO;
    for (int index = 0; index < price.getTiersCount(); index++) {
      Tier tier = price.getTiers(index);
      String tierField = "tiers[" + index + "] of " + field;
      boolean isLast = index == price.getTiersCount() - 1;
      if (tier.hasUpTo() == isLast) {
        throw new InvalidInputException(
            tierField
                + (isLast
                    ? " must have no up_to, because the last tier covers all larger quantities"
                    : " must have up_to, because it is not the last tier"));
      }
      BigDecimal end =
          isLast ? null : Decimals.parseDecimal("up_to in " + tierField, tier.getUpTo());
      if (end != null && end.compareTo(start) <= 0) {
        throw new InvalidInputException(
            "up_to in " + tierField, "exceed " + start.toPlainString(), tier.getUpTo());
      }
      ranges.add(
          new Range(
              start,
              end,
              Decimals.parseDecimal("unit_price in " + tierField, tier.getUnitPrice())));
      start = end == null ? start : end;
    }
  }

  /** Implements {@link MeterPrice#priceQuantity}. */
  BigDecimal priceQuantity(BigDecimal quantity, InvoiceLine.Builder line) {
    if (quantity.signum() < 0) {
      // A correction's price is that of a tier of an earlier invoice, which is unknown here.
      throw new RejectedException(
          Rejections.CONFIRMATION_REQUIRED,
          "the unbilled quantity of %s is %s, and no tier covers a negative quantity; give it a flat price, or none to leave it unbilled"
              .formatted(
                  InvalidInputException.quoteText(line.getMeter()),
                  Decimals.formatDecimal(quantity)));
    }
    line.setTierMode(mode);
    BigDecimal amount = BigDecimal.ZERO;
    for (Range range : ranges) {
      BigDecimal end = range.end() == null ? quantity : quantity.min(range.end());
      boolean hasLastUnit = end.compareTo(quantity) == 0;
      if (mode == TierMode.TIER_MODE_GRADUATED) {
        amount = amount.add(range.addCharge(end.subtract(range.start()), line));
      } else if (hasLastUnit) {
        amount = range.addCharge(quantity, line);
      }
      if (hasLastUnit) {
        break;
      }
    }
    return amount;
  }
}
