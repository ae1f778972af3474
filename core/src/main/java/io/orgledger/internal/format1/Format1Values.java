package io.orgledger.internal.format1;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.orgledger.api.Limits;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the values that the ledger of format 1 wrote. Those encodings are final, so this class
 * must not follow changes of the ledger. It is in the library because a store reader needs it and
 * has no registered ledger.
 */
public final class Format1Values {
  private static final int INVOICE_ID_FIELD = 1;
  private static final int INVOICE_NUMBER_FIELD = 2;
  private static final int JOB_DEFINITION_FIELD = 1;
  private static final int JOB_DEFINITION_ID_FIELD = 1;
  private static final int JOB_STATUS_FIELD = 2;
  private static final int ENTRY_JSON_FIELD = 2;
  private static final int ENTRY_VERSION_FIELD = 3;
  private static final int WEBHOOK_INVOICE_FIELD = 2;
  private static final int WEBHOOK_JOB_ID_FIELD = 3;
  private static final long SCHEDULED_STATUS = 1;
  private static final Pattern WEBHOOK_ID = Pattern.compile("msg_[0-9a-f]{32}");
  private static final int MAX_METER_SLOT_COUNT = 2;
  private static final int MAX_DECIMAL_BYTES = 64;
  private static final Pattern JSON_OUTLINE =
      Pattern.compile(
          "\\s*+(\\[.*]|\\{.*}|\".*\"|-?\\d++(\\.\\d++)?([eE][+-]?\\d++)?|true|false|null)\\s*+",
          Pattern.DOTALL);

  private Format1Values() {}

  /** Returns the value of a counter, or -1 if {@code value} is none. */
  public static long decodeCounter(ByteString value) {
    return value.size() == Long.BYTES ? Math.max(-1, value.asReadOnlyByteBuffer().getLong()) : -1;
  }

  public static boolean isInvoice(ByteString value, long number) {
    UnknownFieldSet fields = parseFields(value);
    return !getBytes(fields, INVOICE_ID_FIELD).isEmpty()
        && fields.getField(INVOICE_NUMBER_FIELD).getVarintList().equals(List.of(number));
  }

  public static String getInvoiceId(ByteString value) {
    return getBytes(parseFields(value), INVOICE_ID_FIELD).toStringUtf8();
  }

  public static boolean isJob(ByteString value, String id) {
    UnknownFieldSet fields = parseFields(value);
    UnknownFieldSet definition = parseFields(getBytes(fields, JOB_DEFINITION_FIELD));
    return fields.getField(JOB_STATUS_FIELD).getVarintList().size() == 1
        && getBytes(definition, JOB_DEFINITION_ID_FIELD).toStringUtf8().equals(id);
  }

  public static boolean isJsonEntry(ByteString value) {
    UnknownFieldSet fields = parseFields(value);
    return fields.asMap().keySet().equals(Set.of(ENTRY_JSON_FIELD, ENTRY_VERSION_FIELD))
        && fields.getField(ENTRY_VERSION_FIELD).getVarintList().size() == 1
        && JSON_OUTLINE.matcher(getBytes(fields, ENTRY_JSON_FIELD).toStringUtf8()).matches();
  }

  public static boolean isScheduledJob(ByteString value, String id) {
    return isJob(value, id)
        && parseFields(value).getField(JOB_STATUS_FIELD).getVarintList().contains(SCHEDULED_STATUS);
  }

  /**
   * Returns the name of the ledger's entry for the invoice or job of a webhook, or null if the
   * outbox entry with the unqualified {@code id} does not have the form of one.
   */
  public static @Nullable String findWebhookSourceName(
      String id, String outbox, Supplier<ByteString> message) {
    if (!WEBHOOK_ID.matcher(id).matches()) {
      return null;
    }
    String name =
        switch (outbox) {
          case "collect" ->
              "n" + getInvoiceId(getBytes(parseFields(message.get()), WEBHOOK_INVOICE_FIELD));
          case "webhook" ->
              "j" + getBytes(parseFields(message.get()), WEBHOOK_JOB_ID_FIELD).toStringUtf8();
          default -> null;
        };
    return name != null && name.getBytes(UTF_8).length <= Limits.MAX_NAME_BYTES ? name : null;
  }

  /** A meter has its total, its billed part, and up to two quarter hours with their usage. */
  public static boolean isMeter(ByteString value) {
    CodedInputStream input = value.newCodedInput();
    try {
      BigDecimal remainder = readDecimal(input).subtract(readDecimal(input));
      int slotCount = 0;
      for (; !input.isAtEnd(); slotCount++) {
        long quarterHourDelta = input.readSInt64();
        if (slotCount == MAX_METER_SLOT_COUNT || (slotCount > 0 && quarterHourDelta <= 0)) {
          return false;
        }
        remainder = remainder.subtract(readDecimal(input));
      }
      // Only a meter with both slots in use has unbilled usage in other entries.
      return slotCount < MAX_METER_SLOT_COUNT ? remainder.signum() == 0 : !isPrintable(value);
    } catch (IOException notMeter) {
      return false;
    }
  }

  private static BigDecimal readDecimal(CodedInputStream input) throws IOException {
    long header = input.readUInt64();
    if ((header & 1) == 0) {
      return BigDecimal.valueOf(CodedInputStream.decodeZigZag64(header >>> 1));
    }
    long scale = header >>> 2;
    if (scale > Byte.MAX_VALUE) {
      throw new IOException("decimal scale " + scale + " is out of range");
    }
    if ((header & 2) == 0) {
      return BigDecimal.valueOf(input.readSInt64(), (int) scale);
    }
    byte[] unscaled = input.readByteArray();
    if (unscaled.length == 0 || unscaled.length > MAX_DECIMAL_BYTES) {
      throw new IOException("decimal has " + unscaled.length + " bytes");
    }
    return new BigDecimal(new BigInteger(unscaled), (int) scale);
  }

  /** Short ASCII text is a valid sequence of varints, but its first slot is on 1 January 1970. */
  private static boolean isPrintable(ByteString value) {
    return value.toStringUtf8().chars().allMatch(unit -> unit >= ' ' && unit <= '~');
  }

  private static ByteString getBytes(UnknownFieldSet fields, int fieldNumber) {
    List<ByteString> values = fields.getField(fieldNumber).getLengthDelimitedList();
    return values.size() == 1 ? values.get(0) : ByteString.EMPTY;
  }

  private static UnknownFieldSet parseFields(ByteString value) {
    try {
      return UnknownFieldSet.parseFrom(value);
    } catch (InvalidProtocolBufferException notMessage) {
      return UnknownFieldSet.getDefaultInstance();
    }
  }
}
