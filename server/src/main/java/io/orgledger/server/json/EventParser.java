package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.api.RejectedException;
import io.orgledger.json.ContentHash;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import io.orgledger.server.json.ParsedEvent.InvalidEvent;
import io.orgledger.server.json.ParsedEvent.ValidEvent;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the members of one event at a time, in the ledger's form or as a CloudEvent, which has a
 * {@code specversion}. Other members are skipped: every member that changes the result is required,
 * so a misspelled one is reported as missing. The members of the other form are ignored too, so an
 * error in a member is reported only once the form is known.
 */
@SuppressWarnings("EnumOrdinal") // Arrays by ordinal avoid a map for each event.
final class EventParser implements Closeable {
  private enum Member {
    ID,
    ORG,
    METER,
    QUANTITY,
    TIMESTAMP,
    PROPERTIES,
    SPECVERSION,
    SOURCE,
    SUBJECT,
    TYPE,
    TIME,
    DATA;

    final String jsonName = name().toLowerCase(Locale.ROOT);
  }

  private static final Map<String, Member> MEMBERS_BY_NAME = new HashMap<>();

  static {
    for (Member member : Member.values()) {
      MEMBERS_BY_NAME.put(member.jsonName, member);
    }
  }

  private final JsonParser parser;
  private final @Nullable String[] texts = new String[MEMBERS_BY_NAME.size()];
  private final @Nullable String[] errors = new String[MEMBERS_BY_NAME.size()];
  private final long[] hashes = new long[MEMBERS_BY_NAME.size()];
  private int memberBits;

  /** Null until an event has properties. */
  private @Nullable CopyingParser copier;

  EventParser(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads the member {@code name}, whose value starts at the parser's current token. */
  void readMember(String name) throws IOException {
    Member member = MEMBERS_BY_NAME.get(name);
    if (member == null) {
      parser.skipChildren();
      return;
    }
    int index = member.ordinal();
    if ((memberBits & (1 << index)) != 0) {
      errors[index] = name + " must occur once in an event";
    }
    memberBits |= 1 << index;
    JsonToken token = parser.currentToken();
    if (member == Member.PROPERTIES || member == Member.DATA) {
      if (copier == null) {
        copier = new CopyingParser(parser);
      }
      copier.beginCopy();
      hashes[index] =
          ContentHash.hashValue(
              copier, () -> errors[index] = "each member of " + name + " must occur once");
      texts[index] = copier.finishCopy();
    } else if (token == JsonToken.VALUE_NUMBER_FLOAT && !isNumberAllowed(member)) {
      // 1.0 could stand for several identifiers.
      errors[index] = name + " must be a string or an integer";
    } else if (token == JsonToken.VALUE_STRING || token.isNumeric()) {
      texts[index] = parser.getText();
    } else if (token != JsonToken.VALUE_NULL) {
      errors[index] = name + " must not be a boolean, an array or an object";
      parser.skipChildren();
    }
  }

  @Override
  public void close() throws IOException {
    if (copier != null) {
      copier.close();
    }
  }

  private static boolean isNumberAllowed(Member member) {
    return member == Member.QUANTITY || member == Member.TIMESTAMP || member == Member.SPECVERSION;
  }

  /** Sets a CloudEvent's attribute from a header. */
  void setAttribute(String name, @Nullable String value) {
    texts[Objects.requireNonNull(MEMBERS_BY_NAME.get(name)).ordinal()] = value;
  }

  /** Returns the event of the members so far, and starts the next one. */
  ParsedEvent finishEvent() {
    // An event with an org has the ledger's form, in which specversion is an unknown member.
    boolean isCloudEvent = findText(Member.SPECVERSION) != null && findText(Member.ORG) == null;
    try {
      return isCloudEvent ? createCloudEvent() : createLedgerEvent();
    } catch (RejectedException e) {
      return new InvalidEvent(
          findText(Member.ID),
          findText(isCloudEvent ? Member.SUBJECT : Member.ORG),
          String.valueOf(e.getMessage()));
    } finally {
      clearMembers();
    }
  }

  void clearMembers() {
    Arrays.fill(texts, null);
    Arrays.fill(errors, null);
    Arrays.fill(hashes, 0);
    memberBits = 0;
  }

  private ValidEvent createLedgerEvent() {
    String properties = getOptionalText(Member.PROPERTIES);
    return new ValidEvent(
        getIdentifier(Member.ID),
        getIdentifier(Member.ORG),
        new UsageEvent(
            getText(Member.METER),
            Decimals.parseDecimal("quantity", getText(Member.QUANTITY)),
            Timestamps.parseTimestamp("timestamp", getText(Member.TIMESTAMP)),
            getHash(Member.PROPERTIES),
            properties == null ? "" : properties));
  }

  /** CloudEvents are unique by source and id. A source is a URI reference, which has no space. */
  private ValidEvent createCloudEvent() {
    if (!getText(Member.SPECVERSION).equals("1.0")) {
      throw new InvalidInputException("specversion", "be 1.0", getText(Member.SPECVERSION));
    }
    String source = getIdentifier(Member.SOURCE);
    if (source.contains(" ")) {
      throw new InvalidInputException("source", "be a URI reference", source);
    }
    String data = getOptionalText(Member.DATA);
    if (data == null || !data.startsWith("{")) {
      throw new InvalidInputException("data must be a JSON object with a quantity");
    }
    return new ValidEvent(
        Identifiers.checkIdentifier("source and id", source + " " + getIdentifier(Member.ID)),
        getIdentifier(Member.SUBJECT),
        new UsageEvent(
            getIdentifier(Member.TYPE),
            JsonFields.parseObject(data.getBytes(StandardCharsets.UTF_8)).parseDecimal("quantity"),
            Timestamps.parseTimestamp("time", getText(Member.TIME)),
            getHash(Member.DATA),
            data));
  }

  private String getIdentifier(Member member) {
    return Identifiers.checkIdentifier(member.jsonName, getText(member));
  }

  private String getText(Member member) {
    String text = getOptionalText(member);
    if (text == null) {
      throw new InvalidInputException(member.jsonName + " is required");
    }
    return text;
  }

  private @Nullable String getOptionalText(Member member) {
    String error = errors[member.ordinal()];
    if (error != null) {
      throw new InvalidInputException(error);
    }
    return findText(member);
  }

  private @Nullable String findText(Member member) {
    return texts[member.ordinal()];
  }

  private long getHash(Member member) {
    return hashes[member.ordinal()];
  }
}
