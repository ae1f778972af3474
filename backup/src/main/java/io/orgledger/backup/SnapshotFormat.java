package io.orgledger.backup;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.Entry;
import io.orgledger.api.Erasure;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RequestId;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.Timer;
import io.orgledger.api.UndoneVersions;
import io.orgledger.backup.Totals.Count;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.format1.Format1Results;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Both directions of the lossless format. Bytes are base64, times are epoch milliseconds, and
 * 64-bit hashes are hexadecimal, because tools such as jq round large numbers.
 */
final class SnapshotFormat {
  static final int FORMAT_VERSION = 2;
  static final String SNAPSHOT_MEMBER = "snapshot";
  static final String UNREADABLE_MEMBER = "unreadable";

  private static final HexFormat HEX = HexFormat.of();

  private SnapshotFormat() {}

  /** What every part of an organization repeats. */
  record Header(String org, long version, boolean paused, long requestFloorMillis) {}

  /** Begins a line, up to the first of its items. */
  static JsonWriter beginLine(Header header, int partNumber) {
    return new JsonWriter()
        .beginObject()
        .putText("org", header.org())
        .putNumber("part", partNumber)
        .beginObject(SNAPSHOT_MEMBER)
        .putNumber("format", FORMAT_VERSION)
        .putText("org_hash", formatOrgHash(header.org()))
        .putNumber("version", header.version())
        .putBoolean("paused", header.paused())
        .putNumber("request_floor_ms", header.requestFloorMillis())
        .beginArray("items");
  }

  static LineChecksum.Line endLine(JsonWriter json, boolean hasMore) {
    return LineChecksum.endLine(json.endArray().endObject().putBoolean("more", hasMore));
  }

  static LineChecksum.Line formatUnreadableLine(String org, String reason) {
    return LineChecksum.endLine(
        new JsonWriter().beginObject().putText("org", org).putText(UNREADABLE_MEMBER, reason));
  }

  static long parseFormat(JsonFields fields) {
    long format = fields.getInteger("format");
    if (format < 1 || format > FORMAT_VERSION) {
      throw fields.newChoiceError("format", "from 1 to " + FORMAT_VERSION);
    }
    return format;
  }

  static void putEntry(JsonWriter json, Entry entry) {
    json.putText("entry", entry.name()).putText("value", encodeBytes(entry.value()));
  }

  static void putErasure(JsonWriter json, Erasure erasure) {
    json.putNumber("erasure", erasure.version());
    putTime(json, "start_ms", erasure.startTime());
    putTime(json, "completion_ms", erasure.completionTime());
  }

  static void putUndoneVersions(JsonWriter json, UndoneVersions undone) {
    json.putObjects(
        "undone",
        undone.ranges(),
        (element, range) ->
            element
                .putNumber("after", range.afterVersion())
                .putNumber("last", range.lastVersion()));
  }

  static void putTimer(JsonWriter json, Timer timer) {
    json.putText("timer", timer.id())
        .putText("command", timer.commandName())
        .putNumber("command_version", timer.commandVersion())
        .putText("input", encodeBytes(timer.input()))
        .putNumber("failure_count", timer.failureCount())
        .putText("last_error", timer.lastError());
    putTime(json, "due_ms", timer.dueTime());
    putTime(json, "next_attempt_ms", timer.nextAttemptTime());
  }

  static void putOutboxEntry(JsonWriter json, OutboxEntry entry) {
    json.putText("outbox_entry", entry.id())
        .putText("outbox", entry.outboxName())
        .putText("message", encodeBytes(entry.message()))
        .putNumber("attempt_count", entry.attemptCount())
        .putText("last_error", entry.lastError());
    if (entry.messageVersion() != 1) {
      json.putNumber("message_version", entry.messageVersion());
    }
    putTime(json, "enqueue_ms", entry.enqueueTime());
    putTime(json, "first_attempt_ms", entry.firstAttemptTime());
    putTime(json, "next_attempt_ms", entry.nextAttemptTime());
  }

  static void putRequest(JsonWriter json, SavedRequest request) {
    RequestId id = request.requestId();
    json.putText(
            "request", HEX.toHexDigits(id.fingerprintHigh()) + HEX.toHexDigits(id.fingerprintLow()))
        .putText("hash", HEX.toHexDigits(request.requestHash()))
        .putNumber("version", request.version());
    if (id.timestampMillis() != null) {
      json.putNumber("timestamp_ms", id.timestampMillis());
    }
    if (request.result().length > 0) {
      json.putText("result", encodeBytes(request.result()));
    }
    if (request.rejected()) {
      json.putBoolean("rejected", true);
    }
    if (request.old()) {
      json.putBoolean("old", true);
    }
    if (request.round() != 0) {
      json.putNumber("round", request.round());
    }
    if (request.submissionTag() != 0) {
      json.putNumber("submission", request.submissionTag());
    }
  }

  static void applyLine(
      JsonFields line, ImportTransaction transaction, Format1Owner owner, Totals totals) {
    JsonFields snapshot =
        line.allowOnly("org", "part", "more", SNAPSHOT_MEMBER, LineChecksum.MEMBER)
            .getObject(SNAPSHOT_MEMBER);
    long format = parseFormat(snapshot);
    if (format > 1 && !line.has(LineChecksum.MEMBER)) {
      throw new InvalidInputException("the line has no checksum, so it is damaged or edited");
    }
    snapshot.allowOnly("format", "org_hash", "version", "paused", "request_floor_ms", "items");
    // The names of the usage history depend on the key: under another, usage would be misbilled.
    if (!snapshot.getText("org_hash").equals(formatOrgHash(transaction.getKey()))) {
      throw new InvalidInputException(
          "the snapshot is of another organization; org cannot be renamed");
    }
    transaction.restoreVersion(snapshot.getInteger("version"));
    transaction.setRequestFloorMillis(snapshot.getInteger("request_floor_ms"));
    // Never set to false: the writer then pauses the organization.
    if (snapshot.getBoolean("paused")) {
      transaction.setPaused(true);
    }
    snapshot
        .getObjects("items")
        .forEach(item -> restoreItem(item, format, owner, transaction, totals));
  }

  private static void restoreItem(
      JsonFields item,
      long format,
      Format1Owner owner,
      ImportTransaction transaction,
      Totals totals) {
    if (item.has("request")) {
      SavedRequest request = parseRequest(item);
      if (format == 1) {
        transaction.restoreFormat1Request(
            request,
            owner == Format1Owner.INFERRED
                && Format1Results.isErased(transaction, request.result()));
      } else {
        transaction.restoreRequest(request);
      }
      totals.addCount(Count.REQUEST_IDS, 1);
    } else if (item.has("timer")) {
      transaction.restoreTimer(parseTimer(item));
      totals.addCount(Count.TIMERS, 1);
    } else if (item.has("outbox_entry")) {
      transaction.restoreOutboxEntry(parseOutboxEntry(item));
      totals.addCount(Count.OUTBOX_ENTRIES, 1);
    } else if (item.has(Manifest.LOSSY_RESTORE_MEMBER)) {
      transaction.restoreLossTime(getTime(item, Manifest.LOSSY_RESTORE_MEMBER));
    } else if (item.has("undone")) {
      transaction.restoreUndoneVersions(
          new UndoneVersions(
              item.getObjects("undone").stream()
                  .map(
                      range ->
                          new UndoneVersions.Range(
                              range.getInteger("after"), range.getInteger("last")))
                  .toList()));
    } else if (item.has("erasure")) {
      transaction.restoreErasure(
          new Erasure(
              item.getInteger("erasure"),
              getTime(item, "start_ms"),
              item.has("completion_ms") ? getTime(item, "completion_ms") : null));
    } else if (format == 1 && owner == Format1Owner.INFERRED) {
      transaction.restoreFormat1Entry(new Entry(item.getText("entry"), decodeBytes(item, "value")));
    } else {
      transaction.restoreEntry(new Entry(item.getText("entry"), decodeBytes(item, "value")));
    }
  }

  private static SavedRequest parseRequest(JsonFields item) {
    item.allowOnly(
        "request",
        "hash",
        "version",
        "timestamp_ms",
        "result",
        "rejected",
        "old",
        "round",
        "submission");
    String fingerprint = getHexDigits(item, "request", 24);
    return new SavedRequest(
        new RequestId(
            HexFormat.fromHexDigitsToLong(fingerprint, 0, 16),
            HexFormat.fromHexDigits(fingerprint, 16, 24),
            item.has("timestamp_ms") ? item.getInteger("timestamp_ms") : null),
        HexFormat.fromHexDigitsToLong(getHexDigits(item, "hash", 16)),
        item.getInteger("version"),
        item.has("result") ? decodeBytes(item, "result") : new byte[0],
        item.has("rejected") && item.getBoolean("rejected"),
        item.has("old") && item.getBoolean("old"),
        item.has("round") ? item.getInteger("round") : 0,
        item.has("submission") ? item.getInteger("submission") : 0);
  }

  private static Timer parseTimer(JsonFields item) {
    return new Timer(
        item.getText("timer"),
        getTime(item, "due_ms"),
        item.getText("command"),
        Math.toIntExact(item.getInteger("command_version")),
        decodeBytes(item, "input"),
        Math.toIntExact(item.getInteger("failure_count")),
        item.getText("last_error"),
        getTime(item, "next_attempt_ms"));
  }

  private static OutboxEntry parseOutboxEntry(JsonFields item) {
    return new OutboxEntry(
        item.getText("outbox_entry"),
        item.getText("outbox"),
        item.has("message_version") ? Math.toIntExact(item.getInteger("message_version")) : 1,
        decodeBytes(item, "message"),
        getTime(item, "enqueue_ms"),
        Math.toIntExact(item.getInteger("attempt_count")),
        item.has("first_attempt_ms") ? getTime(item, "first_attempt_ms") : null,
        item.has("next_attempt_ms") ? getTime(item, "next_attempt_ms") : null,
        item.getText("last_error"));
  }

  static long hashOrg(String org) {
    return Hashing.xxh3_64().hashCharsToLong(org);
  }

  private static String formatOrgHash(String org) {
    return HEX.toHexDigits(hashOrg(org));
  }

  static String getHexDigits(JsonFields item, String name, int digitCount) {
    String text = item.getText(name);
    if (text.length() != digitCount || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw item.newChoiceError(name, digitCount + " hexadecimal digits");
    }
    return text;
  }

  private static void putTime(JsonWriter json, String name, @Nullable Instant time) {
    if (time != null) {
      json.putNumber(name, time.toEpochMilli());
    }
  }

  private static Instant getTime(JsonFields item, String name) {
    return Instant.ofEpochMilli(item.getInteger(name));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] decodeBytes(JsonFields item, String name) {
    String text = item.getText(name);
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw item.newChoiceError(name, "base64");
    }
  }
}
