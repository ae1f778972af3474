package io.orgledger.ledger.storage;

import java.util.HexFormat;

/**
 * The names of all entries in an organization's state. The first character gives the kind, and is a
 * single one because a name goes to the log with every write. A job's timer has the job's id.
 */
public final class EntryNames {
  /** Counter: the number of meters. */
  public static final String METER_COUNT = "M";

  /** Counter: the number of the newest invoice. {@code clearKey} keeps it. */
  public static final String LAST_INVOICE_NUMBER = "N";

  /** Counter: how often the organization was erased. {@code clearKey} increments it. */
  public static final String ERASURE_COUNT = "E";

  /** Followed by the meter. The value is its {@code ReturnedUsage}. */
  public static final String RETURNED_USAGE_PREFIX = "r";

  /** Followed by the meter. The value is a {@code MeterEntry}. */
  public static final String METER_PREFIX = "m";

  /** Followed by the invoice's number, in 16 hexadecimal digits. The value is an Invoice. */
  public static final String INVOICE_PREFIX = "i";

  /** Followed by the job's id. The value is a Job. */
  public static final String JOB_PREFIX = "j";

  /** Followed by the application's own name. The value is an ApplicationEntry without the name. */
  public static final String APPLICATION_PREFIX = "e";

  private static final String QUARTER_HOUR_PREFIX = "q";
  private static final String INVOICE_ID_PREFIX = "n";
  private static final HexFormat HEX = HexFormat.of();

  private EntryNames() {}

  public static String ofMeter(String meter) {
    return METER_PREFIX.concat(meter);
  }

  /**
   * Names a {@code MeterHistory} entry. It has the meter's length, so the names of one meter are
   * adjacent, and sort by time.
   */
  public static String ofQuarterHour(String meter, int quarterHour) {
    return QUARTER_HOUR_PREFIX
        + HEX.toHexDigits((byte) meter.length())
        + meter
        + HEX.toHexDigits(quarterHour ^ Integer.MIN_VALUE);
  }

  public static String ofInvoice(long number) {
    return INVOICE_PREFIX + HEX.toHexDigits(number);
  }

  /** Names a counter that holds the number of the invoice {@code id}. */
  public static String ofInvoiceId(String id) {
    return INVOICE_ID_PREFIX + id;
  }

  public static String ofJob(String id) {
    return JOB_PREFIX + id;
  }

  public static String ofApplicationEntry(String name) {
    return APPLICATION_PREFIX + name;
  }
}
