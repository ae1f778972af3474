package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.Erasure;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.Limits;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.Timer;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.requestid.Format1ResultFilter;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateEntry;
import io.orgledger.internal.state.StateImage;
import io.orgledger.internal.state.UndoneRanges;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.time.TimeInterval;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Collects the content of an imported key on top of an empty state. */
public final class ImportedState extends StateTransaction implements ImportTransaction {
  /** Leaves half of the versions for later writes. */
  private static final long MAX_IMPORTED_VERSION = StateSettings.MAX_VERSION / 2;

  /** An imported key cannot reach it: that takes 22 years at 50,000 writes a second. */
  private static final long MAX_RESTORED_VERSION = StateSettings.MAX_VERSION / 4 * 3;

  /** A batch copies its values. */
  private static final int SCAN_BATCH_SIZE = 4;

  /** The objects of an entry, besides the bytes of its name and value. */
  private static final int ENTRY_HEAP_BYTES = 200;

  private final SortedRequests requests;
  private final SortedRequests oldRequests;
  private final Format1ResultFilter format1Results = new Format1ResultFilter();

  private long version = 1;
  private long maxRequestVersion;
  private boolean hasAppliedRequest;
  private long requestCount;
  private long requestFloorMillis;
  private ErasureMark erasure = ErasureMark.getDefaultInstance();
  private ErasureMark completedErasure = ErasureMark.getDefaultInstance();
  private @Nullable Long contentHash;
  private @Nullable Long previousContentHash;
  private boolean pauseChosen;
  private boolean hasRestoreMark;
  private long lossyRestoreMillis;
  private boolean restoring;

  /** The part of the written bytes that the size limit does not cover. */
  private long restoredBytes;

  /**
   * The source of images to store. Unless vacant, each includes {@code contentHash} as an entry.
   *
   * @param rejections null, unless the content has nothing else
   */
  public record Content(
      ImageFactory imageFactory,
      long contentHash,
      long previousContentHash,
      long version,
      long nextDueMillis,
      @Nullable Iterable<StoredRequest> rejections,
      long entryHeapBytes,
      boolean hasMessages,
      long lossyRestoreMillis) {}

  /**
   * Request ids by ascending timestamp. An id can be saved again after its window: of those with
   * the same timestamp, it returns only the latest write, which is the one that a retry must match,
   * and beside it all records of undone versions.
   */
  public interface SortedRequests extends Iterable<StoredRequest> {
    void add(StoredRequest request);

    void setUndoneVersions(UndoneVersions undone);
  }

  /** Creates an image on top of a vacant key, whose version must grow and whose rejections stay. */
  public interface ImageFactory {
    StateImage createImage(long minVersion, List<StoredRequest> rejections);
  }

  public ImportedState(
      String key,
      KeyState emptyState,
      long nowMillis,
      FeatureLevel featureLevel,
      SortedRequests requests,
      SortedRequests oldRequests) {
    super(
        key,
        emptyState,
        new PagePins(),
        TimeInterval.ofInstant(nowMillis),
        new ClusterStatus(ClusterRecord::getDefaultInstance, () -> featureLevel));
    this.requests = requests;
    this.oldRequests = oldRequests;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public void setVersion(long version) {
    setVersion(version, MAX_IMPORTED_VERSION);
  }

  private void setVersion(long version, long maxVersion) {
    if (version < 1 || version > maxVersion) {
      throw new IllegalArgumentException(
          "version must be from 1 to " + maxVersion + ", got " + version);
    }
    this.version = version;
  }

  @Override
  public void restoreVersion(long version) {
    setVersion(version, MAX_RESTORED_VERSION);
  }

  @Override
  public void setPaused(boolean paused) {
    super.setPaused(paused);
    pauseChosen = true;
  }

  @Override
  public void setContentHash(long contentHash) {
    this.contentHash = contentHash;
  }

  @Override
  public void setPreviousContentHash(long contentHash) {
    previousContentHash = contentHash;
  }

  @Override
  public void setRequestFloorMillis(long requestFloorMillis) {
    this.requestFloorMillis = Math.max(this.requestFloorMillis, requestFloorMillis);
  }

  @Override
  public void addRequestId(RequestId requestId) {
    restoreRequest(new SavedRequest(requestId, SavedRequest.ANY_HASH, 1, new byte[0]));
  }

  @Override
  public void restoreRequest(SavedRequest request) {
    addRequest(request);
  }

  @Override
  public void restoreFormat1Request(SavedRequest request, boolean isErased) {
    format1Results.addRequest(addRequest(request), isErased);
  }

  private StoredRequest addRequest(SavedRequest request) {
    checkSize("result", request.result().length, Limits.MAX_COMMAND_RESULT_BYTES);
    if (request.version() < 1) {
      throw new IllegalArgumentException(
          "version of a request must be positive, got " + request.version());
    }
    checkRange("round", request.round(), StoredRequest.MAX_ROUND);
    checkRange("submissionTag", request.submissionTag(), StoredRequest.MAX_TAG);
    RequestId id = request.requestId();
    StoredRequest stored =
        new StoredRequest(
            id.fingerprintHigh(),
            id.fingerprintLow(),
            request.requestHash(),
            id.timestampMillis() == null ? StoredRequest.NO_TIMESTAMP : id.timestampMillis(),
            request.version(),
            ByteString.copyFrom(request.result()),
            request.rejected(),
            getFeatureLevel() >= 3 ? request.round() : 0,
            request.submissionTag());
    maxRequestVersion = Math.max(maxRequestVersion, request.version());
    requestCount++;
    hasAppliedRequest |= !request.rejected();
    if (!request.old()) {
      requests.add(stored);
    } else if (id.timestampMillis() != null) {
      oldRequests.add(stored);
    }
    return stored;
  }

  private static void checkRange(String name, long value, long maxValue) {
    if (value < 0 || value > maxValue) {
      throw new IllegalArgumentException(
          name + " of a request must be from 0 to " + maxValue + ", got " + value);
    }
  }

  @Override
  public void put(String name, byte[] value) {
    Namespace owner = namespace == null ? Namespace.findByQualifiedName(name) : null;
    if (owner == null) {
      super.put(name, value);
    } else {
      runInNamespace(owner, () -> super.put(requireNonNull(owner.findLocalName(name)), value));
    }
  }

  @Override
  public void checkTimestampLead(Instant timestamp) {
    // An import has no change record, whose time would have to bound the timestamp.
  }

  @Override
  public void restoreEntry(Entry entry) {
    restoreItem(() -> put(entry.name(), entry.value()));
  }

  @Override
  public void restoreFormat1Entry(Entry entry) {
    restoreItem(
        () ->
            overlay.set(
                StoredNames.escapeName(StoredNames.checkName("entry name", entry.name())),
                ByteString.copyFrom(checkValueSize("entry value", entry.value()))));
  }

  @Override
  public void forEachEntry(Consumer<Entry> consumer) {
    Optional<EntryCursor> cursor = Optional.of(EntryCursor.START);
    while (cursor.isPresent()) {
      EntryCursor.Batch batch = cursor.get().readBatch(this, SCAN_BATCH_SIZE);
      batch.entries().forEach(consumer);
      cursor = batch.next();
    }
  }

  @Override
  public void restoreErasure(Erasure restored) {
    if (restored.version() < 1) {
      throw new IllegalArgumentException(
          "version of an erasure must be positive, got " + restored.version());
    }
    Instant completionTime = requireNonNullElse(restored.completionTime(), getTime());
    erasure =
        ErasureMark.newBuilder()
            .setVersion(restored.version())
            .setTimeMillis(restored.startTime().toEpochMilli())
            .build();
    completedErasure = erasure.toBuilder().setTimeMillis(completionTime.toEpochMilli()).build();
  }

  @Override
  public void restoreTimer(Timer timer) {
    restoreItem(() -> putTimer(timer));
  }

  @Override
  public void restoreOutboxEntry(OutboxEntry entry) {
    restoreItem(() -> putOutboxEntry(entry));
  }

  private void restoreItem(Runnable write) {
    long previousBytes = overlay.getWrittenBytes();
    restoring = true;
    try {
      write.run();
    } finally {
      restoring = false;
      restoredBytes += overlay.getWrittenBytes() - previousBytes;
    }
  }

  @Override
  void checkWriteSize() {
    if (!restoring) {
      checkSize(
          "the imported state", overlay.getWrittenBytes() - restoredBytes, Limits.MAX_STATE_BYTES);
    }
  }

  /**
   * Gives the key {@link StoredNames#RESTORED} and {@link StoredNames#RESTORE_PAUSE}, which the
   * content hash omits. {@code lossyRestoreMillis} is 0 if the restore loses nothing.
   */
  public void setRestoreMark(long lossyRestoreMillis) {
    hasRestoreMark = true;
    this.lossyRestoreMillis = lossyRestoreMillis;
  }

  @Override
  public void restoreLossTime(Instant lossTime) {
    lossyRestoreMillis = Math.max(lossyRestoreMillis, lossTime.toEpochMilli());
  }

  @Override
  public void restoreUndoneVersions(UndoneVersions undone) {
    ByteString ranges = ByteString.EMPTY;
    for (UndoneVersions.Range range : undone.ranges()) {
      if (range.lastVersion() >= version) {
        throw new IllegalArgumentException(
            "an undone version must be below the key's version %d, got %d"
                .formatted(version, range.lastVersion()));
      }
      ranges = UndoneRanges.appendRange(ranges, range.afterVersion(), range.lastVersion());
    }
    overlay.set(StoredNames.UNDONE_VERSIONS, ranges);
    requests.setUndoneVersions(undone);
    oldRequests.setUndoneVersions(undone);
  }

  /** Validates the content and ends the transaction. */
  public Content finish() {
    if (!pauseChosen
        && !(listAllTimers(NameRange.ALL, 1).isEmpty()
            && listAllOutboxEntries(NameRange.ALL, 1).isEmpty())) {
      setPaused(true);
    }
    long hash =
        contentHash != null
            ? contentHash
            : ImportedRecords.callWithRelativeTimes(this, () -> hashContent(listWrittenEntries()));
    // A key whose every version is a rejection stays vacant, so that a later import can replace it.
    boolean vacant =
        requestCount >= version && !hasAppliedRequest && listWrittenEntries().isEmpty();
    // The edits that an operator repeats after a restore may add work that is already due.
    if (hasRestoreMark && !vacant && (!pauseChosen || isPaused())) {
      setPaused(true);
      overlay.set(StoredNames.PAUSED, StoredNames.RESTORE_PAUSE);
    }
    ImportedRecords.moveToOutboxQueues(this);
    long nextDueMillis = computeNextDueMillis();
    UnaryOperator<StoredRequest> requestMapper = format1Results.createMapper(version);
    boolean hasMessages = MessageTable.hasMessages(this);
    if (hasMessages && getFeatureLevel() < FeatureLevel.LEVEL_3.getNumber()) {
      // A holder of release 0.2.0 would not deliver them, and its erasure would drop the receipts.
      throw new RejectedException(
          ErrorCodes.INVALID,
          "messages and transfers need feature level 3, but the cluster has "
              + getFeatureLevel()
              + "; finish the upgrade and run 'orgledger migrate'");
    }
    long timeMicros = StoredChange.toCausalTime(getTime());
    close();
    List<StateEntry> entries = listWrittenEntries();
    if (maxRequestVersion > version) {
      throw new IllegalArgumentException(
          "a request has version " + maxRequestVersion + ", above the key's version " + version);
    }
    if (erasure.getVersion() > version) {
      throw new IllegalArgumentException(
          "the erasure has version "
              + erasure.getVersion()
              + ", above the key's version "
              + version);
    }
    if (!vacant) {
      if (hasRestoreMark) {
        entries.add(
            0,
            new StateEntry(
                StoredNames.RESTORED, ByteString.copyFrom(Codec.LONG.encode(lossyRestoreMillis))));
      }
      entries.add(
          0, new StateEntry(StoredNames.IMPORT_HASH, ByteString.copyFrom(Codec.LONG.encode(hash))));
    }
    return new Content(
        (minVersion, rejections) ->
            new StateImage(
                Math.max(version, minVersion),
                nextDueMillis,
                addPosition(entries, new ImportPosition(Math.max(version, minVersion), timeMicros)),
                mapRequests(mergeRequests(rejections), requestMapper),
                oldRequests.iterator(),
                requestFloorMillis,
                erasure,
                completedErasure),
        hash,
        requireNonNullElse(previousContentHash, hash),
        version,
        nextDueMillis,
        vacant ? listAllRequests() : null,
        overlay.getWrittenBytes() + (long) ENTRY_HEAP_BYTES * entries.size(),
        hasMessages,
        hasRestoreMark ? lossyRestoreMillis : 0);
  }

  /** The entries of a key that is not vacant start with its import hash. */
  private Iterator<StateEntry> addPosition(List<StateEntry> entries, ImportPosition position) {
    List<StateEntry> completed = new ArrayList<>(entries);
    if (!entries.isEmpty() && getFeatureLevel() >= FeatureLevel.LEVEL_4.getNumber()) {
      completed.add(1, new StateEntry(StoredNames.IMPORT_POSITION, position.encodePosition()));
    }
    return completed.iterator();
  }

  private List<StateEntry> listWrittenEntries() {
    List<StateEntry> entries = new ArrayList<>();
    for (Mutation mutation : overlay.getMutations()) {
      if (mutation.value() != null) {
        entries.add(new StateEntry(mutation.name(), mutation.value()));
      }
    }
    return entries;
  }

  private Iterable<StoredRequest> listAllRequests() {
    return () -> concatRequests(requests, oldRequests);
  }

  private static Iterator<StoredRequest> concatRequests(
      Iterable<StoredRequest> first, Iterable<StoredRequest> second) {
    return Stream.concat(
            StreamSupport.stream(first.spliterator(), false),
            StreamSupport.stream(second.spliterator(), false))
        .iterator();
  }

  private static Iterator<StoredRequest> mapRequests(
      Iterator<StoredRequest> source, UnaryOperator<StoredRequest> mapper) {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(source, 0), false)
        .map(mapper)
        .iterator();
  }

  /** An imported id replaces its rejection, since the imported state includes its effect. */
  private Iterator<StoredRequest> mergeRequests(List<StoredRequest> rejections) {
    if (rejections.isEmpty()) {
      return requests.iterator();
    }
    Map<RequestId, StoredRequest> remaining = new LinkedHashMap<>();
    rejections.forEach(rejection -> remaining.put(toFingerprint(rejection), rejection));
    listAllRequests().forEach(request -> remaining.remove(toFingerprint(request)));
    return concatRequests(requests, remaining.values());
  }

  private static RequestId toFingerprint(StoredRequest request) {
    return new RequestId(request.idHigh(), request.idLow(), null);
  }

  private long hashContent(List<StateEntry> entries) {
    HashStream64 stream = Hashing.komihash5_0().hashStream().putLong(version);
    // Without their prefix, so that an import of format 1 is recognized when it is repeated.
    List<StateEntry> unprefixed = new ArrayList<>(entries);
    unprefixed.replaceAll(
        entry ->
            entry.name().startsWith(StoredNames.CONTESTED_PREFIX)
                ? new StateEntry(
                    entry.name().substring(StoredNames.CONTESTED_PREFIX.length()), entry.value())
                : entry);
    unprefixed.sort(Comparator.comparing(StateEntry::name, EntryNames.ORDER));
    for (StateEntry entry : unprefixed) {
      stream.putString(entry.name()).putByteArray(entry.value().toByteArray());
    }
    // A sum, because the order of the ids has no meaning.
    long requestSum = 0;
    for (StoredRequest request : listAllRequests()) {
      requestSum +=
          Hashing.komihash5_0()
              .hashLongLongLongToLong(
                  request.idHigh(), request.requestHash(), request.timestampMillis());
    }
    return stream.putLong(requestSum).getAsLong();
  }
}
