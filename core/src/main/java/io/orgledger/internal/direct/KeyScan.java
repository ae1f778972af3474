package io.orgledger.internal.direct;

import io.orgledger.api.Erasure;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.NameRange;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RequestId;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.execution.EntryCursor;
import io.orgledger.internal.execution.KeyMetadata;
import io.orgledger.internal.execution.StateReader;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.ClusterClock;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Streams one version of a key to a visitor, reading each batch after the last is consumed. */
final class KeyScan {
  /** The pages of a batch, its items, and what a visitor makes of them. */
  private static final int BATCH_COPY_COUNT = 3;

  /** A large value is also encoded as a whole, and a page of ids becomes objects. */
  private static final int LARGE_PAGE_COPY_COUNT = 6;

  private final StoreOperation<Void> operation;
  private final StoredKey stored;
  private final KeyVisitor visitor;

  /** Null until it is needed. */
  private ClusterClock.@Nullable StoredTime clusterTime;

  /** The ids of these writes count as unused, except for irreversible commands. */
  private UndoneVersions undone = UndoneVersions.NONE;

  private boolean visitsUndoneIds;
  private OptionalLong restoreMark = OptionalLong.empty();

  private enum Expiry {
    RECENT,
    /**
     * Expired only by this process's clock and, if it has one, the store's. Both may have jumped.
     */
    UNDECIDED,
    EXPIRED
  }

  private interface Lister<T> {
    List<T> list(StateReader view, NameRange range, int limit);
  }

  /** One namespace of the key, and what follows it. */
  private record Section<T>(
      Lister<T> lister, Function<T, String> nameGetter, Consumer<T> consumer, Runnable next) {}

  KeyScan(StoreOperation<Void> operation, StoredKey stored, KeyVisitor visitor) {
    this.operation = operation;
    this.stored = stored;
    this.visitor = visitor;
  }

  void start() {
    KeyState state = stored.state;
    long byteCount =
        state.getMemoryBytes()
            + BATCH_COPY_COUNT * Math.min(state.getStateBytes(), StoredKey.MAX_BATCH_BYTES)
            + LARGE_PAGE_COPY_COUNT * state.estimateLargestPageBytes();
    Runnable next = () -> stored.preloadPages(this::scanHeader);
    if (operation.readMemory.isHeld()) {
      // Work that holds a reservation must not wait for another.
      operation.readMemory.reserveBytes(byteCount, next);
    } else {
      operation.reserveBytes(byteCount, next);
    }
  }

  private void scanHeader() {
    long version = stored.state.getVersion();
    long floorMillis = stored.state.getRequestFloorMillis();
    Erasure erasure = KeyMetadata.findErasure(stored.state);
    stored.read(
        (view, pins) -> {
          undone = view.getUndoneVersions();
          restoreMark = view.findRestoreMark();
          return view.isPaused();
        },
        paused ->
            operation.runCallback(
                () -> {
                  visitor.onStart(stored.round, version, paused, floorMillis);
                  restoreMark.ifPresent(
                      millis -> visitor.onRestoreMark(Instant.ofEpochMilli(millis)));
                  visitsUndoneIds = !undone.ranges().isEmpty() && visitor.onUndoneVersions(undone);
                  if (erasure != null) {
                    visitor.onErasure(erasure);
                  }
                },
                () -> scanEntries(EntryCursor.START)));
  }

  private void scanEntries(EntryCursor position) {
    stored.readBatch(
        position::readBatch,
        batch ->
            operation.runCallback(
                () -> batch.entries().forEach(visitor::onEntry),
                () -> batch.next().ifPresentOrElse(this::scanEntries, this::scanTimers)));
  }

  private void scanTimers() {
    scanSection(
        new Section<>(
            StateReader::listAllTimers,
            Map.Entry::getKey,
            timer -> visitor.onTimer(timer.getValue()),
            this::scanOutbox),
        NameRange.ALL);
  }

  private void scanOutbox() {
    scanSection(
        new Section<>(
            StateReader::listAllOutboxEntries,
            OutboxEntry::id,
            visitor::onOutboxEntry,
            () -> scanRequests(0)),
        NameRange.ALL);
  }

  private <T> void scanSection(Section<T> section, NameRange range) {
    stored.readBatch(
        (view, size) -> section.lister.list(view, range, size),
        batch ->
            operation.runCallback(
                () -> batch.forEach(section.consumer),
                () -> {
                  if (batch.isEmpty()) {
                    section.next.run();
                  } else {
                    String lastName = section.nameGetter.apply(batch.get(batch.size() - 1));
                    scanSection(section, range.after(lastName));
                  }
                }));
  }

  private void scanRequests(long cursor) {
    stored.read((view, pins) -> stored.state.scanRequests(cursor, pins), this::classifyRequests);
  }

  /** The key's own confirmed time is that of its last checkpoint, so the cluster's may be later. */
  private void classifyRequests(RequestBatch batch) {
    long expiryMillis = batch.resultExpiryMillis();
    long wallMillis = operation.scheduler.getWallMillis();
    long storeMillis = operation.session.client.getClockMillis();
    if (batch.old()) {
      visitRequests(batch, Expiry.EXPIRED);
    } else if (expiryMillis >= wallMillis || (storeMillis != 0 && expiryMillis >= storeMillis)) {
      visitRequests(batch, Expiry.RECENT);
    } else if (clusterTime == null) {
      ClusterClock.readStoredTime(
          operation.session.client.createScopedClient(operation::isActive),
          time -> {
            clusterTime = time;
            classifyRequests(batch);
          });
    } else if (expiryMillis < clusterTime.confirmedMillis()) {
      visitRequests(batch, Expiry.EXPIRED);
    } else {
      // The cluster's clock lags after a stop of all replicas, which then keep such ids too.
      visitRequests(
          batch, expiryMillis < clusterTime.liveFromMillis() ? Expiry.UNDECIDED : Expiry.RECENT);
    }
  }

  private void visitRequests(RequestBatch batch, Expiry expiry) {
    long expiredMillis = stored.state.getExpiredTimestampMillis();
    // An expired id stays stored while it shares a run with one that has not expired.
    UnaryOperator<StoredRequest> mapper =
        request ->
            switch (expiry) {
              case RECENT -> request;
              case UNDECIDED -> request.hasTimestamp() ? request : request.markExpiryUndecided();
              case EXPIRED ->
                  request.timestampMillis() < expiredMillis ? request.withoutResult() : request;
            };
    operation.runCallback(
        () -> {
          batch.requests().stream()
              .filter(this::isVisited)
              .map(mapper)
              .forEach(request -> visitor.onRequest(convert(request, expiry == Expiry.EXPIRED)));
          if (batch.nextCursor().isEmpty()) {
            visitor.onEnd();
          }
        },
        () -> batch.nextCursor().ifPresentOrElse(this::scanRequests, this::finish));
  }

  private boolean isVisited(StoredRequest request) {
    return visitsUndoneIds || request.rejected() || !undone.containsVersion(request.version());
  }

  private void finish() {
    operation.complete(null);
  }

  private static SavedRequest convert(StoredRequest request, boolean old) {
    long timestamp = request.timestampMillis();
    return new SavedRequest(
        new RequestId(
            request.idHigh(),
            request.idLow(),
            timestamp == StoredRequest.NO_TIMESTAMP ? null : timestamp),
        request.requestHash(),
        request.version(),
        request.result().toByteArray(),
        request.rejected(),
        old,
        request.round(),
        request.submissionTag());
  }
}
