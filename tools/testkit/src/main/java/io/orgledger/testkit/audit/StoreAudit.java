package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.Uploader;
import io.orgledger.testkit.audit.LogContents.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows every accepted put and every deletion, so it knows when each write landed, and checks the
 * safety rules that are visible in the bucket at the moment that they break.
 */
public final class StoreAudit {
  /** See docs/storage-format.md. */
  private static final int RUN_GENERATION_SHIFT = 44;

  private final Map<String, Found> objects;
  private final boolean observesOffers;
  private final Map<String, AuditedKey> keys = new HashMap<>();
  private final Map<Long, LogContents> logs = new TreeMap<>();
  private final ArchiveAudit history;
  private final EarlyEndAudit earlyEnds;
  private final StreamAudit streams = new StreamAudit();
  private final QuorumAudit quorum = new QuorumAudit();
  private final ZonalDependencyAudit dependencies = new ZonalDependencyAudit();
  private final DueIndexAudit dueIndex =
      new DueIndexAudit(key -> getKey(key).highestAcquiredRound, dependencies);

  /** The roots as they are stored. {@link #logs} has them with their batches from streams. */
  private final Map<Long, Root> storedRoots = new TreeMap<>();

  private final Set<String> mutableObjectVersions = new HashSet<>();
  private final Set<String> deletedNames = new HashSet<>();
  private final Set<String> lateNames = new HashSet<>();

  private static final class AuditedKey {
    /** Element {@code i} is the version that round {@code firstRound + i} started from. */
    final List<Long> roundBaseVersions = new ArrayList<>();

    /** Above 1 only for an imported key. */
    long firstRound = 1;

    Head head = Head.getDefaultInstance();

    /** The stored head while its round has no acquire. {@link #head} is then its predecessor's. */
    @Nullable Head reservedHead;

    long savedVersion;
    long savedDueMillis;
    long highestListedRound;

    /** Unlike {@link #highestListedRound}, this omits the heads that end a custody. */
    long highestAcquiredRound;

    /** The latest round whose head has ended a custody. */
    long unloggedRound;

    /** Whether the round's release has landed, or its holder has ended it early. */
    boolean released;

    boolean hasMarker;
  }

  /**
   * Creates an audit of {@code objects}.
   *
   * @param observesOffers whether {@link #auditOffer} gets every offer. Otherwise only the next
   *     round's head shows an early end, and a write after that end is found once that round starts
   */
  public StoreAudit(
      Map<String, Found> objects, Supplier<FeatureLevel> featureLevel, boolean observesOffers) {
    this.observesOffers = observesOffers;
    this.objects = objects;
    earlyEnds = new EarlyEndAudit(featureLevel);
    history = new ArchiveAudit(objects, this::getSavedVersion, dependencies);
  }

  public ArchiveAudit getArchive() {
    return history;
  }

  /** Returns the highest version that has landed. */
  public long getSavedVersion(String key) {
    return getKey(key).savedVersion;
  }

  /** Returns whether the saved {@code version} has landed only in zonal buckets. */
  public boolean isOnlyZonal(String key, long version) {
    return dependencies.isOnlyZonal(key, version);
  }

  /** Returns the next due time of the saved state in epoch milliseconds, or 0 if there is none. */
  public long getSavedDueMillis(String key) {
    return getKey(key).savedDueMillis;
  }

  /**
   * Returns the stored head; round 0 if there is none. Until the acquire of a reserved round, it
   * has the round and the log of its predecessor.
   */
  public Head getHead(String key) {
    return getKey(key).head;
  }

  /** Returns the stored head if its round is reserved and has no acquire, and otherwise null. */
  public @Nullable Head findReservedHead(String key) {
    return getKey(key).reservedHead;
  }

  /** Returns whether the creation marker of {@code key} has landed. */
  public boolean hasMarker(String key) {
    return getKey(key).hasMarker || objects.containsKey(ObjectNames.getCreationMarkerName(key));
  }

  /** Returns the saved entries of the due index. */
  public List<DueEntry> getDueEntries() {
    return dueIndex.getEntries();
  }

  /** Returns the roots of all logs, by log id. */
  public List<Root> getRoots() {
    return List.copyOf(storedRoots.values());
  }

  /** Returns the stored root of a log; an open one at sequence 0 if there is none. */
  public Root getRoot(long logId) {
    return storedRoots.getOrDefault(logId, Root.getDefaultInstance());
  }

  /** Returns whether the log has custody of {@code key}. */
  public boolean isListed(long logId, String key) {
    return getLog(logId).getListedRound(key) > 0;
  }

  /** Returns whether the stored root of a log references the run {@code name}. */
  public boolean referencesRun(long logId, String name) {
    return getLog(logId).referencesRun(name);
  }

  /** Returns whether a put created the object after its deletion or its log's retirement. */
  public boolean hasLandedLate(String name) {
    return lateNames.contains(name);
  }

  /** Returns the round at which the saved {@code version} landed. */
  public long getSavedRound(String key, long version) {
    List<Long> baseVersions = getKey(key).roundBaseVersions;
    int round = baseVersions.size();
    while (round > 1 && baseVersions.get(round - 1) >= version) {
      round--;
    }
    return getKey(key).firstRound - 1 + round;
  }

  /** Returns the version at which the ended {@code round} has ended. */
  private static long getLastVersion(AuditedKey audited, long round) {
    return audited.roundBaseVersions.get((int) (round + 1 - audited.firstRound));
  }

  /** Audits an accepted put, which the map of objects already has. */
  public void auditPut(String name, @Nullable Found previous, Found current) {
    try {
      if (name.startsWith(ObjectNames.HEAD_PREFIX)) {
        checkEtagIsNew(name, current);
        Head head = ObjectFormat.HEAD.decode(name, current.body(), Head.parser());
        auditHead(head);
        history.auditHead(name, head);
      } else if (name.startsWith(ObjectNames.CREATION_MARKER_PREFIX)) {
        auditMarker(name);
      } else if (ArchiveAudit.isHistoryName(name)) {
        history.auditPut(name, previous, current);
      } else if (isRootName(name)) {
        checkEtagIsNew(name, current);
        auditRoot(ObjectFormat.ROOT.decode(name, current.body(), Root.parser()));
      } else if (name.startsWith(ObjectNames.PAGE_PREFIX)
          || name.startsWith(ObjectNames.LOG_PREFIX)) {
        if (previous != null && !previous.body().equals(current.body())) {
          auditOverwrite(name, previous, current);
        }
        if (previous == null && !deletedNames.contains(name)) {
          auditCreation(name, current.body());
        }
        if (deletedNames.contains(name)
            || (name.startsWith(ObjectNames.LOG_PREFIX)
                && getRoot(parseLogId(name)).getState() == LogState.LOG_STATE_RETIRED)) {
          lateNames.add(name);
        }
        if (ObjectNames.isSlotName(name)) {
          for (SegmentPart part : streams.auditPut(name, current.body())) {
            auditSegmentPart(name, part);
          }
        }
      }
    } catch (CorruptObjectException | InvalidProtocolBufferException e) {
      throw new Violation("a put of " + name + " wrote a damaged object: " + e.getMessage());
    }
  }

  /** Audits a put that the zonal bucket {@code bucketIndex}, below 32, has accepted. */
  public void auditZonalPut(int bucketIndex, String name, @Nullable Found previous, Found current) {
    if (!ObjectNames.isSlotName(name)) {
      return;
    }
    try {
      if (previous != null && !previous.body().equals(current.body())) {
        check(
            QuorumAudit.isTombstone(name, current.body()),
            "rule 29: a segment overwrites %s in bucket %d",
            name,
            bucketIndex);
        auditZonalDeletion(bucketIndex, "a tombstone", name);
      }
      if (quorum.auditPut(bucketIndex, name, current.body())) {
        for (SegmentPart part : streams.auditPut(name, current.body())) {
          auditSegmentPart(name, part);
        }
      }
    } catch (CorruptObjectException | InvalidProtocolBufferException e) {
      throw new Violation("a put of " + name + " wrote a damaged object: " + e.getMessage());
    }
  }

  public void auditZonalDeletion(int bucketIndex, String clientAddress, String name) {
    if (ObjectNames.isSlotName(name)) {
      quorum.auditDeletion(bucketIndex, clientAddress, name);
      streams.recordDeletion(name);
      storedRoots.values().forEach(streams::extendRoot);
    }
  }

  /** Returns the zonal segments that have landed, until their removal begins. */
  public NavigableMap<String, Found> getLandedZonalSegments() {
    return Collections.unmodifiableNavigableMap(quorum.landedSegments);
  }

  /** Records that a zonal bucket has lost its markers, and with them its tombstones. */
  public void auditZonalLoss(int bucketIndex) {
    quorum.auditLoss(bucketIndex);
  }

  /** Audits an offer as it is sent. One that precedes its release ends the round (rule 65). */
  public void auditOffer(Offer offer) {
    AuditedKey audited = getKey(offer.getKey());
    if (offer.getPrecedesRelease()
        && offer.getRound() == audited.head.getRound()
        && offer.getLogId() == audited.head.getLogId()) {
      long lastVersion =
          offer.getDeltasList().stream()
              .mapToLong(Delta::getLastVersion)
              .reduce(getBaseVersion(offer.getHead()), Math::max);
      auditEarlyEnd(audited, lastVersion);
    }
  }

  /** An offer between the engines of one replica does not pass through the network. */
  private boolean observesOffer(Head previous, Head next) {
    return observesOffers && !LogIds.haveSameReplica(previous.getLogId(), next.getLogId());
  }

  private void auditEarlyEnd(AuditedKey audited, long lastVersion) {
    check(
        audited.highestAcquiredRound == audited.head.getRound()
            && lastVersion <= audited.savedVersion,
        "rule 65: key=%s: round %d ends at version %d, but only round %d and version %d are saved",
        audited.head.getKey(),
        audited.head.getRound(),
        lastVersion,
        audited.highestAcquiredRound,
        audited.savedVersion);
    if (!audited.released) {
      earlyEnds.auditEnd(audited.head, getLog(audited.head.getLogId()));
    }
    audited.released = true;
  }

  private void auditMarker(String name) {
    for (String key :
        ObjectNames.parseMarkerNames(ObjectNames.CREATION_MARKER_PREFIX, List.of(name))) {
      check(
          getHead(key).getRound() > 0 || objects.containsKey(ObjectNames.getHeadName(key)),
          "rule 8: key=%s: its creation marker precedes its first head",
          key);
      getKey(key).hasMarker = true;
    }
  }

  private static void auditCreation(String name, ByteString body) throws CorruptObjectException {
    ObjectKind kind = ObjectKind.fromName(name);
    check(
        (kind != ObjectKind.PAGE && kind != ObjectKind.RUN)
            || Uploader.isPlaceholder(body)
            || (kind == ObjectKind.PAGE && IdPages.isIdPageWithoutResults(body)),
        "rule 20: %s has erasable content, and no placeholder preceded it",
        name);
  }

  /** Content may replace its placeholder, and a tombstone a segment that may be deleted. */
  private void auditOverwrite(String name, Found previous, Found current)
      throws CorruptObjectException {
    if (ObjectNames.isSlotName(name)
        && ObjectFormat.SLOT.decode(name, current.body(), Slot.parser()).getTombstone()) {
      auditDeletion("a tombstone", name);
    } else {
      check(
          Uploader.isPlaceholder(previous.body()), "the immutable object %s is overwritten", name);
    }
  }

  public void auditDeletion(String clientAddress, String name) {
    deletedNames.add(name);
    if (ArchiveAudit.isHistoryName(name)) {
      history.auditDeletion(clientAddress, name);
    }
    check(
        !name.startsWith(ObjectNames.CREATION_MARKER_PREFIX),
        "rule 8: %s deleted %s",
        clientAddress,
        name);
    check(
        !name.startsWith(ObjectNames.HEAD_PREFIX) && !isRootName(name),
        "rule 11: %s deleted %s",
        clientAddress,
        name);
    if (ObjectNames.isSlotName(name)) {
      streams.auditDeletion(clientAddress, name);
      storedRoots.values().forEach(streams::extendRoot);
    } else if (name.startsWith(ObjectNames.LOG_PREFIX)) {
      check(
          !getLog(parseLogId(name)).referencesRun(name),
          "rule 12: %s deleted %s, which its root references",
          clientAddress,
          name);
    }
    ObjectNames.parseMemberLogId(name).ifPresent(id -> auditMemberDeletion(clientAddress, id));
  }

  /** Recoverers and erasures find a log only through its member object. */
  private void auditMemberDeletion(String clientAddress, long logId) {
    List<String> runNames =
        objects.keySet().stream()
            .filter(name -> name.startsWith(ObjectNames.getRunPrefix(logId)))
            .filter(name -> !hasLandedLate(name))
            .toList();
    check(
        getRoot(logId).getState() == LogState.LOG_STATE_RETIRED && runNames.isEmpty(),
        "rule 62: %s deleted the member object of log %016x, which is %s and has the runs %s",
        clientAddress,
        logId,
        getRoot(logId).getState(),
        runNames);
  }

  private static long parseLogId(String name) {
    int start = ObjectNames.LOG_PREFIX.length();
    return Long.parseUnsignedLong(name, start, name.indexOf('/', start), 16);
  }

  private static boolean isRootName(String name) {
    return name.startsWith(ObjectNames.LOG_PREFIX) && name.endsWith("/root");
  }

  private void checkEtagIsNew(String name, Found current) {
    check(mutableObjectVersions.add(name + current.etag()), "rule 11: %s repeats an ETag", name);
  }

  private void auditHead(Head head) throws CorruptObjectException {
    AuditedKey audited = getKey(head.getKey());
    dependencies.auditHeadVersion(head.getKey(), head.getSnapshot().getBuffer().getLastVersion());
    if (audited.reservedHead != null) {
      auditSkippedRound(audited, audited.reservedHead, head);
    }
    if (head.getPredecessorLogId() == 0) {
      auditStartedHead(audited, head);
    } else {
      auditReservation(audited, head);
    }
  }

  /** A reserved head is a checkpoint of the round before it, whose log must list the key. */
  private void auditReservation(AuditedKey audited, Head head) throws CorruptObjectException {
    Head previous = audited.head;
    check(
        head.getRound() == previous.getRound() + 1
            && head.getPredecessorLogId() == previous.getLogId()
            && head.getNewWriteCount() == 0
            && audited.highestAcquiredRound == previous.getRound(),
        "rule 33: key=%s: round %d is reserved by another log than that of the listed round before",
        head.getKey(),
        head.getRound());
    auditStartedHead(
        audited,
        head.toBuilder().setRound(previous.getRound()).setLogId(previous.getLogId()).build());
    audited.reservedHead = head;
  }

  /** {@code head} replaces {@code reserved}, whose round has no acquire. */
  private void auditSkippedRound(AuditedKey audited, Head reserved, Head head) {
    check(
        head.getRound() == reserved.getRound() + 1
            && head.getPredecessorLogId() == 0
            && (head.getLogId() == reserved.getLogId() || !getLog(reserved.getLogId()).isOpen()),
        "rule 36: key=%s: round %d replaces the reserved round %d, which can still start",
        head.getKey(),
        head.getRound(),
        reserved.getRound());
    audited.roundBaseVersions.add(audited.savedVersion);
    audited.reservedHead = null;
  }

  /** The first record of the round of {@code reserved} starts that round. */
  private void auditReservedAcquire(AuditedKey audited, Head reserved) {
    if (!observesOffer(audited.head, reserved)) {
      auditEarlyEnd(audited, audited.savedVersion);
    }
    check(
        audited.released,
        "rule 34: key=%s: the reserved round %d starts before the release of the round before",
        reserved.getKey(),
        reserved.getRound());
    dependencies.auditReservedStart(reserved.getKey(), audited.savedVersion);
    audited.roundBaseVersions.add(audited.savedVersion);
    audited.head = reserved;
    audited.reservedHead = null;
    audited.released = false;
  }

  private void auditStartedHead(AuditedKey audited, Head head) throws CorruptObjectException {
    String key = head.getKey();
    Head previous = audited.head;
    check(
        !head.getHasMarker() || hasMarker(key),
        "rule 8: key=%s: round %d records a creation marker that is not stored",
        key,
        head.getRound());
    if (previous.getRound() == 0 && head.getLogId() == 0) {
      // An import saves its writes with the first head.
      audited.savedVersion = getBaseVersion(head);
      audited.firstRound = head.getRound();
    }
    if (head.getRound() == previous.getRound()) {
      check(
          head.getLogId() == previous.getLogId()
              && getBaseVersion(head) >= getBaseVersion(previous)
              && getBaseVersion(head) <= audited.savedVersion,
          "rule 6: key=%s round=%d: checkpoint at version %d, expected the same log and [%d, %d]",
          key,
          head.getRound(),
          getBaseVersion(head),
          getBaseVersion(previous),
          audited.savedVersion);
    } else {
      auditTakeover(audited, head);
      audited.roundBaseVersions.add(getStartVersion(head));
      if (head.getNewWriteCount() > 0) {
        auditHeadWrites(previous, head);
        audited.savedVersion = getBaseVersion(head);
        if (DueIndex.isIndexKey(key)) {
          dueIndex.auditWrites(key, head.getSnapshot().getBuffer().getItems());
        }
      }
      audited.released = head.getLogId() == 0;
      if (head.hasIdle() && previous.getRound() > 0) {
        dueIndex.auditIdleHead(head);
      }
      if (audited.released && (head.hasIdle() || isWithoutEntries(head))) {
        // With no timer to lose, this head ends the custody as an acquire does.
        audited.highestListedRound = head.getRound();
        audited.unloggedRound = head.getRound();
      }
    }
    audited.head = head;
  }

  private void auditTakeover(AuditedKey audited, Head head) {
    Head previous = audited.head;
    check(
        head.getRound() == audited.firstRound + audited.roundBaseVersions.size(),
        "promise 2: key=%s: round %d replaces round %d",
        head.getKey(),
        head.getRound(),
        previous.getRound());
    if (head.getPrecedesRelease() && !observesOffer(previous, head)) {
      auditEarlyEnd(audited, getStartVersion(head));
    }
    check(
        previous.getRound() == 0 || audited.released || !getLog(previous.getLogId()).isOpen(),
        "rule 2: key=%s: round %d starts, but the round before is neither released nor sealed",
        head.getKey(),
        head.getRound());
    check(
        getStartVersion(head) == audited.savedVersion,
        "rule 3: key=%s: round %d starts at version %d, but the saved version is %d",
        head.getKey(),
        head.getRound(),
        getStartVersion(head),
        audited.savedVersion);
  }

  /** Until the new round's acquire, only the ended round's listing gets the key a holder. */
  private void auditHeadWrites(Head previous, Head head) {
    if (previous.hasIdle() && head.getLogId() != 0) {
      DueIndexAudit.auditHeadWrites(previous, head);
      return;
    }
    String key = head.getKey();
    LogContents log = getLog(previous.getLogId());
    check(
        head.getLogId() != 0
            && previous.getRound() > 0
            && log.getListedRound(key) == previous.getRound(),
        "rule 22: key=%s: round %d starts with %d writes, but no log lists the round before",
        key,
        head.getRound(),
        head.getNewWriteCount());
    long listedDueMillis =
        log.getRanges(key).stream()
            .max(Comparator.comparingLong(Range::round).thenComparingLong(Range::lastVersion))
            .orElseThrow()
            .nextDueMillis();
    long dueMillis = head.getSnapshot().getBuffer().getNextDueMillis();
    check(
        dueMillis == listedDueMillis,
        "rule 22: key=%s: round %d starts with due time %d, but its listing has %d",
        key,
        head.getRound(),
        dueMillis,
        listedDueMillis);
  }

  private void auditRoot(Root root) throws CorruptObjectException, InvalidProtocolBufferException {
    auditTransition(getRoot(root.getLogId()), root);
    storedRoots.put(root.getLogId(), root);
    dependencies.addRoot(root.getLogId(), root.getLastBatch());
    auditLog(root.getLogId());
  }

  /** Each batch of a segment either continues its log, or is a copy of one that has landed. */
  private void auditSegmentPart(String name, SegmentPart part)
      throws CorruptObjectException, InvalidProtocolBufferException {
    auditLog(part.getLogId());
    long lastBatch = getLog(part.getLogId()).getLastBatch();
    for (StreamBatch batch : part.getBatchesList()) {
      check(
          batch.getNumber() <= lastBatch,
          "rule 19: batch %d lands in %s, outside log %016x, which ends at batch %d",
          batch.getNumber(),
          name,
          part.getLogId(),
          lastBatch);
      for (Range range : LogContents.decodeBatch(batch.getRecords())) {
        AuditedKey audited = getKey(range.key());
        long landedVersion =
            range.round() < audited.head.getRound()
                ? getLastVersion(audited, range.round())
                : audited.savedVersion;
        check(
            range.lastVersion() <= landedVersion,
            "rule 19: %s lands in %s at an ended round",
            range,
            name);
      }
    }
  }

  /** Audits what the latest root or segment has changed in a log. */
  private void auditLog(long logId) throws CorruptObjectException, InvalidProtocolBufferException {
    LogContents log = logs.computeIfAbsent(logId, unused -> new LogContents());
    Root root = streams.extendRoot(getRoot(logId));
    check(
        root.getLastBatch() >= log.getLastBatch() || root.getState() == LogState.LOG_STATE_RETIRED,
        "rule %d: log %016x ends at batch %d, but batch %d has landed",
        root.getState() == LogState.LOG_STATE_OPEN ? 15 : 16,
        logId,
        root.getLastBatch(),
        log.getLastBatch());
    if (root.getAttachment().getZonalSetId() != 0) {
      // Several batches can land at once, and the next root may have only the first of them.
      long firstBatch = Math.max(log.getLastBatch() + 1, getRoot(logId).getLastBatch());
      for (long batch = firstBatch; batch < root.getLastBatch(); batch++) {
        auditChanges(logId, log, streams.extendRoot(getRoot(logId), batch));
      }
    }
    auditChanges(logId, log, root);
    earlyEnds.auditReleases(logId, log);
  }

  private void auditChanges(long logId, LogContents log, Root root)
      throws CorruptObjectException, InvalidProtocolBufferException {
    for (Map.Entry<String, Long> changed : log.replaceRoot(root, objects).entrySet()) {
      String key = changed.getKey();
      long previousVersion = getSavedVersion(key);
      auditRecords(logId, getKey(key), log.getRanges(key));
      if (root.getAttachment().getZonalSetId() != 0
          && root.getLastBatch() > getRoot(logId).getLastBatch()) {
        dependencies.addZonalRecord(
            key,
            new ZonalDependencyAudit.ZonalRecord(
                logId,
                root.getLastBatch(),
                log.getListedRound(key),
                previousVersion,
                getSavedVersion(key)));
      } else {
        dependencies.addRegionalRound(key, log.getListedRound(key));
      }
      auditRetention(log, key, /* previousRound= */ changed.getValue());
    }
  }

  private void auditRetention(LogContents log, String key, long previousRound) {
    long logId = log.getRoot().getLogId();
    AuditedKey audited = getKey(key);
    check(
        log.getListedRound(key) >= previousRound || audited.highestListedRound > previousRound,
        "rule 9: key=%s: log %016x drops round %d, but no log has listed a higher one",
        key,
        logId,
        previousRound);
    if (log.getListedRound(key) < previousRound && audited.unloggedRound <= previousRound) {
      dependencies.auditEndOfCustody(key, previousRound, logId);
    }
    long reachableVersion =
        log.getReachableVersion(key, audited.head.getRound(), getBaseVersion(audited.head));
    check(
        audited.head.getLogId() != logId || reachableVersion == audited.savedVersion,
        "rule 6: key=%s: its head and log %016x reach version %d, but version %d is saved",
        key,
        logId,
        reachableVersion,
        audited.savedVersion);
  }

  private static void auditTransition(Root previous, Root root) {
    boolean allowed =
        switch (root.getState()) {
          case LOG_STATE_OPEN ->
              previous.getState() == LogState.LOG_STATE_OPEN
                  && root.getSequence() > previous.getSequence();
          // The audit of the log checks what a trim keeps.
          case LOG_STATE_SEALED ->
              previous.getState() == LogState.LOG_STATE_SEALED
                  ? root.getSequence() > previous.getSequence() && hasOnlyLaterRuns(previous, root)
                  : previous.getState() == LogState.LOG_STATE_OPEN
                      && root.getSequence() == previous.getSequence()
                      && isKeptBySeal(previous, previous.getRunsList(), root.getRunsList())
                      && isKeptBySeal(previous, previous.getBatchesList(), root.getBatchesList());
          case LOG_STATE_RETIRED -> previous.getState() == LogState.LOG_STATE_SEALED;
          case UNRECOGNIZED -> false;
        };
    check(
        allowed,
        "rule 2: log %016x goes from %s at sequence %d to %s at %d, or a seal changes its records",
        root.getLogId(),
        previous.getState(),
        previous.getSequence(),
        root.getState(),
        root.getSequence());
  }

  /**
   * A trim keeps no batch and no run of {@code sealed}. Its own runs have the next generation, so
   * neither the holder nor an erasure that has read an earlier root may delete them.
   */
  private static boolean hasOnlyLaterRuns(Root sealed, Root trimmed) {
    long generation =
        sealed.getRunsList().stream().mapToLong(StoreAudit::getGeneration).max().orElse(0);
    return trimmed.getBatchesCount() == 0
        && trimmed.getRunsCount() > 0
        && trimmed.getRunsList().stream().allMatch(run -> getGeneration(run) == generation + 1);
  }

  private static long getGeneration(RunReference run) {
    return run.getRunId() >>> RUN_GENERATION_SHIFT;
  }

  /** The seal of an attached root appends what the fence has returned. */
  private static <T> boolean isKeptBySeal(Root open, List<T> before, List<T> after) {
    return open.hasAttachment()
        ? Collections.indexOfSubList(after, before) == 0
        : after.equals(before);
  }

  private void auditRecords(long logId, AuditedKey audited, List<Range> ranges)
      throws CorruptObjectException {
    Head reserved = audited.reservedHead;
    if (reserved != null
        && reserved.getLogId() == logId
        && ranges.stream().anyMatch(range -> range.round() == reserved.getRound())) {
      auditReservedAcquire(audited, reserved);
    }
    long headRound = audited.head.getRound();
    boolean releases = false;
    for (Range range : ranges) {
      check(
          range.round() < headRound
              || (range.round() == headRound && audited.head.getLogId() == logId),
          "promise 3: log %016x has %s, but the head is at round %d in log %016x",
          logId,
          range,
          headRound,
          audited.head.getLogId());
      audited.highestListedRound = Math.max(audited.highestListedRound, range.round());
      audited.highestAcquiredRound = Math.max(audited.highestAcquiredRound, range.round());
      if (range.round() < headRound) {
        check(
            range.lastVersion() <= getLastVersion(audited, range.round()),
            "promise 2: %s lands after round %d",
            range,
            headRound);
        continue;
      }
      if (range.lastVersion() > audited.savedVersion) {
        check(!audited.released, "rule 1: %s lands after the release of its round", range);
        audited.savedVersion = range.lastVersion();
        audited.savedDueMillis = range.nextDueMillis();
        dueIndex.auditWrites(range.key(), range.indexItems());
      }
      releases |= range.listing() != Listing.LISTING_ACQUIRED;
    }
    audited.released |= releases;
  }

  private static boolean isWithoutEntries(Head head) {
    return !head.getSnapshot().hasRoot()
        && head.getSnapshot().getBuffer().getItems().isEmpty()
        && head.getSnapshot().getBuffer().getNextDueMillis() == 0;
  }

  /** Returns the last version of the round before that of {@code head}, its round's first head. */
  private static long getStartVersion(Head head) {
    return getBaseVersion(head) - head.getNewWriteCount();
  }

  private static long getBaseVersion(Head head) {
    return head.getSnapshot().getBuffer().getLastVersion();
  }

  private AuditedKey getKey(String key) {
    return keys.computeIfAbsent(key, unused -> new AuditedKey());
  }

  private LogContents getLog(long logId) {
    LogContents log = logs.get(logId);
    return log != null ? log : new LogContents();
  }
}
