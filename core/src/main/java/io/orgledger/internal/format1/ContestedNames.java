package io.orgledger.internal.format1;

import io.orgledger.api.NameRange;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The entry names that the ledger of format 1 used. It stored them without a prefix, as the
 * application did, so such a name alone does not tell whose the entry is.
 */
public final class ContestedNames {
  /** Stays without a prefix when it is written, since it is the evidence for the meters. */
  public static final String METER_COUNT = "M";

  public static final String LAST_INVOICE_NUMBER = "N";
  public static final Pattern INVOICE_NAME = Pattern.compile("i[0-7][0-9a-f]{15}");
  public static final NameRange INVOICES = new NameRange("i0", "i8");

  /** Together they hold all contested names. */
  public static final List<NameRange> RANGES =
      List.of(
          new NameRange(METER_COUNT, METER_COUNT + "\0"),
          new NameRange(LAST_INVOICE_NUMBER, LAST_INVOICE_NUMBER + "\0"),
          NameRange.ofPrefix("e"),
          INVOICES,
          NameRange.ofPrefix("j"),
          new NameRange("m", "o"),
          new NameRange("q0", "qg"));

  private ContestedNames() {}

  public static boolean isContested(String name) {
    return switch (name.charAt(0)) {
      case 'M', 'N' -> name.length() == 1;
      case 'e', 'j', 'm', 'n' -> name.length() > 1;
      case 'i' -> INVOICE_NAME.matcher(name).matches();
      default -> isUsageHistory(name);
    };
  }

  /**
   * Matches {@code q}, the meter's length in two hexadecimal digits, the meter, and a quarter hour
   * in eight. The ledger writes these entries without a read, so they stay without a prefix.
   */
  public static boolean isUsageHistory(String name) {
    int timeIndex = name.length() - 8;
    return name.charAt(0) == 'q'
        && timeIndex > 3
        && name.startsWith(HexFormat.of().toHexDigits((byte) (timeIndex - 3)), 1)
        && "789".indexOf(name.charAt(timeIndex)) >= 0
        && name.substring(timeIndex).chars().allMatch(HexFormat::isHexDigit);
  }

  /** Returns the entry name of the meter of the usage history {@code historyName}. */
  public static String getMeterName(String historyName) {
    return "m" + historyName.substring(3, historyName.length() - 8);
  }
}
