package io.orgledger.json;

import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Tier;
import io.orgledger.ledger.proto.TierMode;
import io.orgledger.ledger.proto.TieredPrice;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.Rejections;
import java.util.ArrayList;
import java.util.List;

/** Flat and tiered prices, in {@code unit_prices} and on an invoice's lines. */
final class PriceJson {
  private PriceJson() {}

  static List<UnitPrice> parsePrices(JsonFields fields) {
    // Limits precede the conversion, since a price takes ten times the memory of its JSON.
    Rejections.checkLimit(
        "usage.unit_prices", fields.getNames().size(), Usage.MAX_METER_COUNT, "meters");
    List<UnitPrice> prices = new ArrayList<>();
    long tierCount = 0;
    for (String meter : fields.getNames()) {
      if (!fields.has(meter)) {
        continue;
      }
      UnitPrice.Builder price =
          UnitPrice.newBuilder().setMeter(Identifiers.checkIdentifier("a priced meter", meter));
      if (fields.hasObject(meter)) {
        JsonFields tiered = fields.getObject(meter).allowOnly("mode", "tiers");
        tierCount += tiered.getObjects("tiers").size();
        Rejections.checkLimit("usage.unit_prices", tierCount, InvoiceDraft.MAX_TIER_COUNT, "tiers");
        price.setTiered(parseTieredPrice(tiered));
      } else {
        price.setPrice(fields.getDecimal(meter));
      }
      prices.add(price.build());
    }
    return prices;
  }

  private static TieredPrice.Builder parseTieredPrice(JsonFields fields) {
    TieredPrice.Builder price =
        TieredPrice.newBuilder()
            .setMode(
                switch (fields.getText("mode")) {
                  case "graduated" -> TierMode.TIER_MODE_GRADUATED;
                  case "volume" -> TierMode.TIER_MODE_VOLUME;
                  default -> throw fields.newChoiceError("mode", "graduated or volume");
                });
    for (JsonFields tierFields : fields.getObjects("tiers")) {
      tierFields.allowOnly("up_to", "unit_price");
      Tier.Builder tier = Tier.newBuilder().setUnitPrice(tierFields.getDecimal("unit_price"));
      if (tierFields.has("up_to")) {
        tier.setUpTo(tierFields.getDecimal("up_to"));
      }
      price.addTiers(tier);
    }
    return price;
  }

  /** Adds one member of {@code unit_prices}. */
  static void putPrice(JsonWriter json, UnitPrice price) {
    if (price.hasTiered()) {
      json.beginObject(price.getMeter())
          .putText("mode", formatMode(price.getTiered().getMode()))
          .putObjects("tiers", price.getTiered().getTiersList(), PriceJson::putTier)
          .endObject();
    } else {
      json.putText(price.getMeter(), price.getPrice());
    }
  }

  /** Adds the members that explain the amount of {@code line}, which has a tiered price. */
  static void putTierCharges(JsonWriter json, InvoiceLine line) {
    json.putText("tier_mode", formatMode(line.getTierMode()))
        .putObjects(
            "tiers",
            line.getTierChargesList(),
            (element, charge) -> {
              putTier(element, charge.getTier());
              element
                  .putText("quantity", charge.getQuantity())
                  .putText("amount", charge.getAmount());
            });
  }

  private static void putTier(JsonWriter json, Tier tier) {
    json.putText("up_to", tier.hasUpTo() ? tier.getUpTo() : null)
        .putText("unit_price", tier.getUnitPrice());
  }

  private static String formatMode(TierMode mode) {
    return mode == TierMode.TIER_MODE_VOLUME ? "volume" : "graduated";
  }
}
