package io.orgledger.testkit.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.storage.AuditRecord;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.ArchiveAudit;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.cluster.LocalEmulator;
import io.orgledger.testkit.cluster.LocalZone;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the emulator's audit trail, and compares the clients' answers with what landed. The
 * replay stops at its first violation, since the state after that has no meaning.
 */
public final class AuditCheck {
  /** The objects whose bodies the trail must have, for {@code store --audit-bodies}. */
  public static final String BODY_PATTERN = ".*((heads|logs|changes|history)/.*|cluster)";

  private final Map<String, Found> logObjects = new HashMap<>();
  private FeatureLevel featureLevel = FeatureLevel.LEVEL_2;
  private final StoreAudit audit =
      new StoreAudit(logObjects, () -> featureLevel, /* observesOffers= */ false);
  private final String prefix;
  private final Findings findings;
  private boolean hasFailed;

  AuditCheck(String prefix, Findings findings) {
    this.prefix = prefix;
    this.findings = findings;
  }

  /**
   * Includes the zonal buckets of a local run, whose directories are beside {@code dataDirectory}.
   */
  void replayTrail(Path dataDirectory) throws IOException {
    List<BucketTrail> trails = new ArrayList<>();
    try {
      trails.add(new BucketTrail(List.of(dataDirectory), this::replayRecord));
      for (int index = 0; index < LocalZone.COUNT; index++) {
        Path zonalDirectory = dataDirectory.resolveSibling(LocalZone.getBucketName(index));
        if (Files.exists(zonalDirectory)) {
          trails.add(
              new BucketTrail(
                  LocalEmulator.listDataDirectories(zonalDirectory), new ZonalReplay(index)));
        }
      }
      BucketTrail.replayTrails(trails);
    } finally {
      for (BucketTrail trail : trails) {
        trail.close();
      }
    }
    if (findings.getCheckedCount(Property.STORE_ORDER) == 0) {
      throw new IOException(
          dataDirectory + " has no audit trail of heads or logs under the prefix '" + prefix + "'");
    }
  }

  void replayRecord(AuditRecord record) {
    auditRecord(record, name -> auditRegionalRecord(name, record));
  }

  private void auditRegionalRecord(String name, AuditRecord record) {
    boolean isArchiveObject = ArchiveAudit.isHistoryName(name);
    // A trail without the archive's bodies still shows the other rules.
    if (isArchiveObject
        && (record.isDelete() ? !logObjects.containsKey(name) : record.body() == null)) {
      return;
    }
    boolean isLogObject = isArchiveObject || name.startsWith(ObjectNames.LOG_PREFIX);
    if (record.isDelete()) {
      audit.auditDeletion(record.client(), name);
      logObjects.remove(name);
    } else if (name.equals(ObjectNames.CLUSTER)) {
      featureLevel = decodeFeatureLevel(toObject(record));
    } else if (name.startsWith(ObjectNames.CREATION_MARKER_PREFIX)) {
      audit.auditPut(name, null, new Found(ByteString.EMPTY, requireNonNull(record.etag())));
    } else if (isLogObject || name.startsWith(ObjectNames.HEAD_PREFIX)) {
      findings.addChecked(Property.STORE_ORDER, 1);
      Found current = toObject(record);
      audit.auditPut(name, isLogObject ? logObjects.put(name, current) : null, current);
    }
  }

  private static FeatureLevel decodeFeatureLevel(Found cluster) {
    try {
      int number =
          ObjectFormat.CLUSTER
              .decode(ObjectNames.CLUSTER, cluster.body(), ClusterRecord.parser())
              .getFeatureLevel();
      return FeatureLevel.of(Math.max(number, FeatureLevel.LEVEL_2.getNumber()));
    } catch (CorruptObjectException e) {
      throw new Violation("a put wrote a damaged cluster record: " + e.getMessage());
    }
  }

  private static Found toObject(AuditRecord put) {
    if (put.body() == null) {
      throw new IllegalArgumentException(
          "the audit trail lacks the body of %s: run the store with --audit-bodies '%s'"
              .formatted(put.name(), BODY_PATTERN));
    }
    return new Found(ByteString.copyFrom(put.body()), requireNonNull(put.etag()));
  }

  /** Follows the objects of one zonal bucket. */
  private final class ZonalReplay implements BucketTrail.Listener {
    private final int bucketIndex;
    private final Map<String, Found> objects = new HashMap<>();

    ZonalReplay(int bucketIndex) {
      this.bucketIndex = bucketIndex;
    }

    @Override
    public void onRecord(AuditRecord record) {
      Found previous = objects.get(record.name());
      Found current = applyRecord(record);
      auditRecord(
          record,
          name -> {
            if (current == null) {
              audit.auditZonalDeletion(bucketIndex, record.client(), name);
            } else {
              findings.addChecked(Property.STORE_ORDER, 1);
              audit.auditZonalPut(bucketIndex, name, previous, current);
            }
          });
    }

    @Override
    public void onDataReplaced(boolean isEmpty) {
      objects.clear();
      if (isEmpty) {
        audit.auditZonalLoss(bucketIndex);
      }
    }

    @Override
    public void onRestoredRecord(AuditRecord record) {
      applyRecord(record);
    }

    /** Returns the new object, or null for a deletion. */
    private @Nullable Found applyRecord(AuditRecord record) {
      return objects.compute(
          record.name(), (name, previous) -> record.isDelete() ? null : toObject(record));
    }
  }

  /** Passes the name below the cluster's prefix to {@code check}, and records its violation. */
  private void auditRecord(AuditRecord record, Consumer<String> check) {
    if (hasFailed || !record.name().startsWith(prefix)) {
      return;
    }
    try {
      check.accept(record.name().substring(prefix.length()));
    } catch (Violation violation) {
      hasFailed = true;
      findings.addViolation(
          Property.STORE_ORDER,
          "audit record %d, for %s by %s at %s: %s"
              .formatted(
                  record.sequence(),
                  record.name().substring(prefix.length()),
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
