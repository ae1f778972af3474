package io.orgledger.testkit.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.storage.AuditReader;
import io.orgledger.emulator.storage.AuditRecord;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Replays the emulator's audit trail, and compares the clients' answers with what landed. The
 * replay stops at its first violation, since the state after that has no meaning.
 */
public final class AuditCheck {
  /** The objects whose bodies the trail must have, for {@code store --audit-bodies}. */
  public static final String BODY_PATTERN = ".*(heads|logs)/.*";

  private final Map<String, Found> logObjects = new HashMap<>();
  private final StoreAudit audit = new StoreAudit(logObjects);
  private final String prefix;
  private final Findings findings;
  private boolean hasFailed;

  AuditCheck(String prefix, Findings findings) {
    this.prefix = prefix;
    this.findings = findings;
  }

  void replayTrail(Path dataDirectory) throws IOException {
    AuditReader.readRecords(dataDirectory, this::replayRecord);
    if (findings.getCheckedCount(Property.STORE_ORDER) == 0) {
      throw new IOException(
          dataDirectory + " has no audit trail of heads or logs under the prefix '" + prefix + "'");
    }
  }

  void replayRecord(AuditRecord record) {
    if (hasFailed || !record.name().startsWith(prefix)) {
      return;
    }
    String name = record.name().substring(prefix.length());
    boolean isLogObject = name.startsWith(ObjectNames.LOG_PREFIX);
    try {
      if (record.isDelete()) {
        audit.auditDeletion(record.client(), name);
        logObjects.remove(name);
      } else if (name.startsWith(ObjectNames.CREATION_MARKER_PREFIX)) {
        audit.auditPut(name, null, new Found(ByteString.EMPTY, requireNonNull(record.etag())));
      } else if (isLogObject || name.startsWith(ObjectNames.HEAD_PREFIX)) {
        if (record.body() == null) {
          throw new IllegalArgumentException(
              "the audit trail lacks the body of %s: run the store with --audit-bodies '%s'"
                  .formatted(name, BODY_PATTERN));
        }
        findings.addChecked(Property.STORE_ORDER, 1);
        var current = new Found(ByteString.copyFrom(record.body()), requireNonNull(record.etag()));
        audit.auditPut(name, isLogObject ? logObjects.put(name, current) : null, current);
      }
    } catch (Violation violation) {
      hasFailed = true;
      findings.addViolation(
          Property.STORE_ORDER,
          "audit record %d, for %s by %s at %s: %s"
              .formatted(
                  record.sequence(),
                  name,
                  record.client(),
                  Instant.ofEpochMilli(record.timeMillis()),
                  violation.getMessage()));
    }
  }

  /** Checks that each saved write landed, and at the round that its answer has. */
  void checkKey(KeyRecords records) {
    if (hasFailed) {
      return;
    }
    long landedVersion = audit.getSavedVersion(records.key);
    for (Attempt attempt : records.attempts) {
      if (attempt.getOutcome() == Outcome.SAVED) {
        long landedRound = audit.getSavedRound(records.key, attempt.getVersion());
        if (attempt.getVersion() > landedVersion) {
          records.addViolation(Property.STORE_ORDER, "%s never landed", attempt);
        } else if (attempt.getRound() != landedRound) {
          records.addViolation(Property.STORE_ORDER, "%s landed at round %d", attempt, landedRound);
        }
      }
    }
  }
}
