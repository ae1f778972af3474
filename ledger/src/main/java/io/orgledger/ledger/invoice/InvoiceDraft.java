package io.orgledger.ledger.invoice;

import com.google.protobuf.CodedOutputStream;
import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.JsonTexts;
import io.orgledger.ledger.value.Rejections;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;

/** Validates an invoice request, and computes its lines and total. */
public final class InvoiceDraft {
  /** The limit on the tiers of all prices of one request. */
  public static final int MAX_TIER_COUNT = 10_000;

  public static final int TIERS_FEATURE_LEVEL = 3;
  private static final int MAX_LINE_COUNT = 1000;
  private static final int MAX_PRICE_COUNT = 10_000;
  private static final int MAX_DESCRIPTION_BYTES = 4096;
  private static final int MAX_METADATA_BYTES = 64 << 10;

  /** Below the limit of a command's result, with room for what a later status change adds. */
  private static final int MAX_INVOICE_BYTES = 1_000_000;

  /** The codec of a command's result, which lists only as many unpriced meters as fit. */
  static final Codec<Invoice> RESULT_CODEC =
      Codec.of(invoice -> truncateUnpricedMeters(invoice).toByteArray(), Codecs.INVOICE::decode);

  private InvoiceDraft() {}

  /** Checks everything that does not depend on the organization's state. */
  public static InvoiceRequest checkRequest(InvoiceRequest request) {
    Identifiers.checkIdentifier("id", request.getId());
    String currency = request.getCurrency();
    if (currency.length() != 3 || !currency.chars().allMatch(unit -> unit >= 'A' && unit <= 'Z')) {
      throw new InvalidInputException("currency", "be a three-letter code such as USD", currency);
    }
    Rejections.checkLimit("lines", request.getLinesCount(), MAX_LINE_COUNT, "elements");
    for (InvoiceLine line : request.getLinesList()) {
      Identifiers.checkText("description", line.getDescription(), MAX_DESCRIPTION_BYTES);
    }
    Rejections.checkLimit(
        "metadata", request.getMetadataJsonBytes().size(), MAX_METADATA_BYTES, "bytes");
    if (!request.getMetadataJson().isEmpty()) {
      JsonTexts.checkJson("metadata", request.getMetadataJson());
    }
    Rejections.checkLimit("an invoice", request.getSerializedSize(), MAX_INVOICE_BYTES, "bytes");
    parsePrices(request);
    return request;
  }

  /**
   * Refuses a currency that no provider can charge. Only new input is checked: a stored job or an
   * imported invoice keeps any code that {@link #checkRequest} accepts.
   */
  public static void checkCurrency(String currency) {
    if (!CurrencyCodes.isCurrencyCode(currency)) {
      throw new InvalidInputException("currency", "be an ISO 4217 code such as USD", currency);
    }
  }

  /**
   * Refuses prices that would be ignored. Only new input is checked, so a stored job still runs.
   */
  public static void checkPeriodEnd(InvoiceRequest request) {
    if (request.getUnitPricesCount() > 0 && !request.hasUsageBeforeMillis()) {
      throw new InvalidInputException(
          "unit_prices requires usage_before_millis; in a job, set it to 0");
    }
  }

  /**
   * Refuses tiers while a replica of 0.2.0 may hold the key. Only new input is checked: a stored
   * job also runs at a holder that has not yet learned of the level's rise.
   */
  public static void checkFeatureLevel(Transaction transaction, InvoiceRequest request) {
    if (transaction.getFeatureLevel() < TIERS_FEATURE_LEVEL
        && request.getUnitPricesList().stream().anyMatch(UnitPrice::hasTiered)) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "tiered prices need feature level %d, but the cluster has %d; finish the upgrade and run 'orgledger migrate'"
              .formatted(TIERS_FEATURE_LEVEL, transaction.getFeatureLevel()));
    }
  }

  /** Returns the invoice, and marks the usage on its lines as billed. */
  static Invoice.Builder buildInvoice(
      Transaction transaction, InvoiceRequest request, long number) {
    Invoice.Builder invoice =
        Invoice.newBuilder()
            .setId(request.getId())
            .setNumber(number)
            .setCurrency(request.getCurrency())
            .addAllLines(request.getLinesList())
            .setMetadataJson(request.getMetadataJson())
            .setCreatedAtMillis(transaction.getTime().toEpochMilli());
    if (request.hasUsageBeforeMillis()) {
      InvoiceUsage.addLines(
          transaction, parsePrices(request), request.getUsageBeforeMillis(), invoice);
    }
    BigDecimal total = BigDecimal.ZERO;
    for (InvoiceLine line : invoice.getLinesList()) {
      total = total.add(BigDecimal.valueOf(line.getAmount()));
    }
    invoice.setTotal(Decimals.toAmount("the total", total));
    Rejections.checkLimit(
        "an invoice",
        invoice.clone().clearNumber().clearUnpricedMeters().build().getSerializedSize(),
        MAX_INVOICE_BYTES,
        "bytes");
    return invoice;
  }

  private static Invoice truncateUnpricedMeters(Invoice invoice) {
    int count = invoice.getUnpricedMetersCount();
    for (int sizeBytes = invoice.getSerializedSize();
        sizeBytes > MAX_INVOICE_BYTES && count > 0; ) {
      sizeBytes -=
          CodedOutputStream.computeStringSize(
              Invoice.UNPRICED_METERS_FIELD_NUMBER, invoice.getUnpricedMeters(--count));
    }
    return count == invoice.getUnpricedMetersCount()
        ? invoice
        : invoice.toBuilder()
            .clearUnpricedMeters()
            .addAllUnpricedMeters(invoice.getUnpricedMetersList().subList(0, count))
            .setOmittedUnpricedMeterCount(invoice.getUnpricedMetersCount() - count)
            .build();
  }

  private static Map<String, MeterPrice> parsePrices(InvoiceRequest request) {
    Rejections.checkLimit(
        "usage.unit_prices", request.getUnitPricesCount(), MAX_PRICE_COUNT, "meters");
    Rejections.checkLimit(
        "usage.unit_prices",
        request.getUnitPricesList().stream()
            .mapToLong(price -> price.getTiered().getTiersCount())
            .sum(),
        MAX_TIER_COUNT,
        "tiers");
    Map<String, MeterPrice> prices = new HashMap<>();
    for (UnitPrice unitPrice : request.getUnitPricesList()) {
      String meter = Identifiers.checkIdentifier("a priced meter", unitPrice.getMeter());
      if (prices.put(meter, MeterPrice.parsePrice(unitPrice)) != null) {
        throw new InvalidInputException("usage.unit_prices", "have each meter once", meter);
      }
    }
    return prices;
  }
}
