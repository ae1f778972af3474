package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The usage of one organization.
 *
 * @param meters by name, in code point order
 */
public record UsageReport(Map<String, MeterUsage> meters) {
  static final Codec<UsageReport> CODEC = Codec.of(UsageReport::encode, UsageReport::decode);

  /** The sum of all events of a meter, and the part of it that is on no invoice. */
  public record MeterUsage(BigDecimal total, BigDecimal unbilled) {}

  /** Returns the total of {@code meter}, or zero if it has no events. */
  public BigDecimal getTotal(String meter) {
    MeterUsage usage = meters.get(meter);
    return usage == null ? BigDecimal.ZERO : usage.total();
  }

  private byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    meters.forEach(
        (meter, usage) ->
            writer.writeText(meter).writeDecimal(usage.total()).writeDecimal(usage.unbilled()));
    return writer.toByteArray();
  }

  private static UsageReport decode(byte[] bytes) {
    Map<String, MeterUsage> meters = new LinkedHashMap<>();
    for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
      meters.put(reader.readText(), new MeterUsage(reader.readDecimal(), reader.readDecimal()));
    }
    return new UsageReport(meters);
  }
}
