package io.orgledger.ledger.storage;

import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names of all entries in an organization's state. The prefix gives the kind, and is short
 * because a name goes to the log with every write. A job's timer has the job's id.
 */
public final class EntryNames {
  /** Counter: the number of meters. */
  public static final String METER_COUNT = "M";

  /** Counter: the number of the newest invoice. {@code clearKey} keeps it. */
  public static final String LAST_INVOICE_NUMBER = "N";

  /** Counter: the part of the last number that restores have skipped. {@code clearKey} keeps it. */
  public static final String INVOICE_NUMBER_OFFSET = "O";

  /** Counter: how often the organization was erased. {@code clearKey} increments it. */
  public static final String ERASURE_COUNT = "E";

  /** Counter: the number of the newest transfer. {@code clearKey} keeps it. */
  public static final String LAST_TRANSFER_NUMBER = "T";

  /** Like {@link #INVOICE_NUMBER_OFFSET}, for {@link #LAST_TRANSFER_NUMBER}. */
  public static final String TRANSFER_NUMBER_OFFSET = "U";

  /** Counter: the loss epoch of the latest restore whose writes are known to have been repeated. */
  public static final String FINISHED_RESTORE_MILLIS = "ov";

  /** Followed by the meter. The value is its {@code ReturnedUsage}. */
  public static final String RETURNED_USAGE_PREFIX = "r";

  /** Followed by the meter. The value is a {@code MeterEntry}. */
  public static final String METER_PREFIX = "m";

  /** Followed by the invoice's number, in 16 hexadecimal digits. The value is an Invoice. */
  public static final String INVOICE_PREFIX = "i";

  /** Followed by the job's id. The value is a Job. */
  public static final String JOB_PREFIX = "j";

  /** See {@link #ofJobProgress}. */
  public static final String JOB_PROGRESS_PREFIX = "p";

  /** Followed by the application's own name. The value is an ApplicationEntry without the name. */
  public static final String APPLICATION_PREFIX = "e";

  /** See {@link #ofUsageMove}. */
  public static final String USAGE_MOVE_PREFIX = "ow";

  /** Followed by a meter. The value is an {@code UndoneMoves}. */
  public static final String UNDONE_MOVES_PREFIX = "ox";

  /** Followed by a meter. The value is an {@code UndoneMoves} with steps that follow a restore. */
  public static final String LATER_MOVES_PREFIX = "oq";

  /** Followed by an index in 8 hexadecimal digits. The value is an {@code IncludedEvents}. */
  public static final String INCLUDED_EVENTS_PREFIX = "oz";

  /** See {@link #ofRemovedInvoice}. */
  public static final String REMOVED_INVOICE_PREFIX = "oy";

  /** See {@link #ofFormat1History}. */
  public static final String FORMAT_1_HISTORY_PREFIX = "q";

  // These sort just before the meters, so that a checkpoint rewrites one or two adjacent pages.
  private static final String USAGE_DAY_PREFIX = "k";
  private static final String FORMAT_1_BILLED_TIME_PREFIX = "lb";
  private static final String DAY_INDEX_PREFIX = "ld";
  private static final String USAGE_BLOCK_PREFIX = "lo";

  private static final String INVOICE_ID_PREFIX = "n";
  private static final String JOB_ACTION_PREFIX = "s";
  private static final String TRANSFER_PREFIX = "t";
  private static final String CLAIM_PREFIX = "oc";
  private static final String PERIOD_ID_PREFIX = "oi";
  private static final String MATCHED_RUN_COUNT_PREFIX = "or";
  private static final String JOB_RESTORE_PREFIX = "ou";
  private static final String TIMER_WRITES_PREFIX = "ot";
  private static final HexFormat HEX = HexFormat.of();

  private EntryNames() {}

  public static String ofMeter(String meter) {
    return METER_PREFIX.concat(meter);
  }

  /** Names the slots of the meter's open block; see {@code MeterHistory}. */
  public static String ofUsageBlock(String meter) {
    return USAGE_BLOCK_PREFIX.concat(meter);
  }

  /** Names the meter's {@code DayIndex}. */
  public static String ofDayIndex(String meter) {
    return DAY_INDEX_PREFIX.concat(meter);
  }

  /** Names the slots of one UTC day. The newest day of all meters is adjacent. */
  public static String ofUsageDay(int epochDay, String meter) {
    return USAGE_DAY_PREFIX + HEX.toHexDigits(epochDay ^ Integer.MIN_VALUE) + meter;
  }

  /** Returns the arguments of {@link #ofUsageDay}, or null for another kind of name. */
  public static Map.@Nullable Entry<Integer, String> parseUsageDay(String name) {
    int dayEnd = USAGE_DAY_PREFIX.length() + 2 * Integer.BYTES;
    return name.startsWith(USAGE_DAY_PREFIX)
        ? Map.entry(
            HexFormat.fromHexDigits(name, USAGE_DAY_PREFIX.length(), dayEnd) ^ Integer.MIN_VALUE,
            name.substring(dayEnd))
        : null;
  }

  /** Names the time before which the meter's {@code Format1History} is billed. */
  public static String ofFormat1BilledTime(String meter) {
    return FORMAT_1_BILLED_TIME_PREFIX.concat(meter);
  }

  /** Returns the meter of a name from {@link #ofFormat1History}. */
  public static String parseFormat1HistoryMeter(String name) {
    return name.substring(FORMAT_1_HISTORY_PREFIX.length() + 2, name.length() - 2 * Integer.BYTES);
  }

  /**
   * Names a {@code Format1History} entry. It has the meter's length, so the names of one meter are
   * adjacent, and sort by time.
   */
  public static String ofFormat1History(String meter, int quarterHour) {
    return FORMAT_1_HISTORY_PREFIX
        + HEX.toHexDigits((byte) meter.length())
        + meter
        + HEX.toHexDigits(quarterHour ^ Integer.MIN_VALUE);
  }

  public static String ofInvoice(long number) {
    return INVOICE_PREFIX + HEX.toHexDigits(number);
  }

  /** Names a {@code UsageMove}. */
  public static String ofUsageMove(long version, long invoiceNumber, int kind) {
    return USAGE_MOVE_PREFIX + HEX.toHexDigits(version) + HEX.toHexDigits(invoiceNumber) + kind;
  }

  /**
   * Names the {@code TimerWrites} of 8 days and a 64th of the timers, so the number of entries does
   * not grow with that of the timers.
   */
  public static String ofTimerWrites(String timerId, int day) {
    // Fibonacci hashing spreads the hash codes of similar ids.
    byte bucket = (byte) ((timerId.hashCode() * 0x9E3779B9) >>> 26);
    return TIMER_WRITES_PREFIX + HEX.toHexDigits(Math.floorDiv(day, 8)) + HEX.toHexDigits(bucket);
  }

  /** Names an invoice that a restore has removed before a kept one. */
  public static String ofRemovedInvoice(long number) {
    return REMOVED_INVOICE_PREFIX + HEX.toHexDigits(number);
  }

  /** Returns the number in a name from {@link #ofInvoice}. */
  public static long parseInvoiceNumber(String name) {
    return HexFormat.fromHexDigitsToLong(name, INVOICE_PREFIX.length(), name.length());
  }

  /** Names a counter that holds the number of the invoice {@code id}. */
  public static String ofInvoiceId(String id) {
    return INVOICE_ID_PREFIX + id;
  }

  /** Names a counter that holds the number of the invoice with that {@code period_id}. */
  public static String ofPeriodId(String periodId) {
    return PERIOD_ID_PREFIX + periodId;
  }

  /** Names an empty entry, which says that the claims of the job {@code jobId} are stored. */
  public static String ofClaimMarker(String jobId) {
    return CLAIM_PREFIX + HEX.toHexDigits((short) jobId.length()) + jobId;
  }

  /** Returns the prefix of the job's {@code RunClaim} entries. */
  public static String ofClaimPrefix(String jobId) {
    return ofClaimMarker(jobId) + "/";
  }

  public static String ofAttachedClaim(String jobId, long runMillis) {
    return ofClaimPrefix(jobId) + "a" + HEX.toHexDigits(runMillis);
  }

  public static String ofDetachedClaim(String jobId, long invoiceNumber) {
    return ofClaimPrefix(jobId) + "d" + HEX.toHexDigits(invoiceNumber);
  }

  /**
   * Names a counter that is positive once that invoice has replaced a run without stored claims.
   */
  public static String ofMatchedRunCount(long number) {
    return MATCHED_RUN_COUNT_PREFIX + HEX.toHexDigits(number);
  }

  /** Names the empty entry that marks the job as changed by a restore, and not confirmed since. */
  public static String ofJobRestore(String jobId) {
    return JOB_RESTORE_PREFIX + jobId;
  }

  /** Names the action of an earlier definition of a job; see {@code JobActionStore}. */
  public static String ofJobAction(String id, long number) {
    return JOB_ACTION_PREFIX + HEX.toHexDigits(number) + id;
  }

  public static String ofTransfer(long number) {
    return TRANSFER_PREFIX + HEX.toHexDigits(number);
  }

  public static String ofJob(String id) {
    return JOB_PREFIX + id;
  }

  /** Names what the runs of a large job have changed; see {@code JobStore}. */
  public static String ofJobProgress(String id) {
    return JOB_PROGRESS_PREFIX + id;
  }

  public static String ofApplicationEntry(String name) {
    return APPLICATION_PREFIX + name;
  }
}
