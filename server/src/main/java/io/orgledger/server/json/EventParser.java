package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.api.RejectedException;
import io.orgledger.json.ContentHash;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonParsers;
import io.orgledger.json.JsonSyntax;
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
import java.util.Base64;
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
    DATA,
    DATA_BASE64;

    final String jsonName = name().toLowerCase(Locale.ROOT);
  }

  // Numbers are read as text, so that a long one rejects only its own event.
  static final JsonParsers PARSERS = new JsonParsers(Integer.MAX_VALUE);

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
    Member member = Objects.requireNonNull(MEMBERS_BY_NAME.get(name));
    // No source has a space, so one results from a %20 that the sender has not encoded again.
    texts[member.ordinal()] =
        member == Member.SOURCE && value != null ? value.replace(" ", "%20") : value;
  }

  /** Returns whether the members so far have an id and an organization, in either form. */
  boolean identifiesEvent() {
    return hasText(Member.ID) && (hasText(Member.ORG) || hasText(Member.SPECVERSION));
  }

  /** Each form's members are unknown members, or extension attributes, of the other form. */
  private boolean isCloudEvent() {
    if (!hasText(Member.SPECVERSION) || !hasText(Member.ORG)) {
      return hasText(Member.SPECVERSION);
    }
    boolean isLedgerEventComplete =
        hasText(Member.METER) && hasText(Member.QUANTITY) && hasText(Member.TIMESTAMP);
    return !isLedgerEventComplete && hasText(Member.SOURCE) && hasText(Member.SUBJECT);
  }

  /** Returns the event of the members so far, and starts the next one. */
  ParsedEvent finishEvent() {
    boolean isCloudEvent = isCloudEvent();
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

  private void clearMembers() {
    Arrays.fill(texts, null);
    Arrays.fill(errors, null);
    Arrays.fill(hashes, 0);
    memberBits = 0;
  }

  private ValidEvent createLedgerEvent() {
    String properties = getOptionalText(Member.PROPERTIES);
    return new ValidEvent(
        getIdentifier(Member.ID),
        getOrg(Member.ORG),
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
    String encodedData =
        data == null || data.isEmpty() ? getOptionalText(Member.DATA_BASE64) : null;
    if (encodedData != null) {
      data = decodeData(encodedData);
    }
    if (data == null || !data.startsWith("{")) {
      throw new InvalidInputException("data must be a JSON object with a quantity");
    }
    return new ValidEvent(
        Identifiers.checkIdentifier("source and id", source + " " + getIdentifier(Member.ID)),
        getOrg(Member.SUBJECT),
        new UsageEvent(
            getIdentifier(Member.TYPE),
            JsonFields.parseObject(data.getBytes(StandardCharsets.UTF_8)).parseDecimal("quantity"),
            Timestamps.parseTimestamp("time", getText(Member.TIME)),
            getHash(Member.DATA),
            data));
  }

  /** Returns the text and sets the hash that the member {@code data} would have. */
  private @Nullable String decodeData(String encodedData) {
    byte[] json;
    try {
      json = Base64.getDecoder().decode(encodedData);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("data_base64", "be base64", encodedData);
    }
    try (JsonParser dataParser = PARSERS.createParser(json);
        var decoded = new EventParser(dataParser)) {
      if (dataParser.nextToken() != null) {
        decoded.readMember(Member.DATA.jsonName);
      }
      if (dataParser.nextToken() != null) {
        throw new InvalidInputException("data_base64 must encode one JSON object");
      }
      hashes[Member.DATA.ordinal()] = decoded.getHash(Member.DATA);
      return decoded.getOptionalText(Member.DATA);
    } catch (IOException e) {
      throw new InvalidInputException(
          "data_base64 must encode a JSON object: " + JsonSyntax.toInputError(e).getMessage());
    }
  }

  private boolean hasText(Member member) {
    return findText(member) != null;
  }

  private String getIdentifier(Member member) {
    return Identifiers.checkIdentifier(member.jsonName, getText(member));
  }

  private String getOrg(Member member) {
    return Identifiers.checkOrg(member.jsonName, getText(member));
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
