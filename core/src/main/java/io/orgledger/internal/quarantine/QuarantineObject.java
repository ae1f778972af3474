package io.orgledger.internal.quarantine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.proto.QuarantineRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.Superseded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and changes the one object that has all entries. Confined to its scheduler's thread. */
public final class QuarantineObject {
  /** Every replica reads the whole object after each change. */
  public static final int MAX_ENTRY_COUNT = 1000;

  /** A late entry can cost a further holder. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(150);

  /** Exits that are further apart do not confirm a provisional entry. */
  private static final long UNCONFIRMED_EXPIRY_MILLIS = Duration.ofDays(1).toMillis();

  private final Scheduler scheduler;
  private final StoreClient store;

  /** Receives the outcome of a read or a change. */
  public interface Callback {
    /** Passes the entries as they were before the change. */
    void onCompleted(List<QuarantineEntry> previousEntries);

    /** The object is corrupt or full, and unchanged. */
    void onFailed(Exception cause);
  }

  public QuarantineObject(Scheduler scheduler, StoreClient store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  public static boolean matches(QuarantineEntry entry, String key, String operation) {
    return entry.getKey().equals(key) && entry.getOperation().equals(operation);
  }

  /** Returns false for the provisional entry of one process, which may merely have been killed. */
  public static boolean isEffective(QuarantineEntry entry) {
    return entry.getProvisionalProcessId() == 0 || entry.getConfirmed();
  }

  /** Returns 0 only for a null {@code input}. */
  public static long hashInput(@Nullable ByteString input) {
    return input == null ? 0 : Hashing.xxh3_64().hashBytesToLong(input.toByteArray()) | 1;
  }

  public void readEntries(Callback callback) {
    updateEntries(entries -> {}, callback);
  }

  /** Adds {@code entry}, unless its key and operation have one that is not provisional. */
  public void addEntry(QuarantineEntry entry, Callback callback) {
    Predicate<QuarantineEntry> isSame =
        other -> matches(other, entry.getKey(), entry.getOperation());
    updateEntries(
        entries -> {
          long expiryMillis = entry.getTimeMillis() - UNCONFIRMED_EXPIRY_MILLIS;
          entries.removeIf(
              other ->
                  !isEffective(other)
                      && !HalfOpenPolicy.isPassedTrial(other)
                      && other.getTimeMillis() < expiryMillis);
          List<QuarantineEntry> sameEntries = entries.stream().filter(isSame).toList();
          if (sameEntries.stream().anyMatch(other -> other.getProvisionalProcessId() == 0)) {
            return;
          }
          if (entry.getProvisionalProcessId() == 0) {
            entries.removeAll(sameEntries);
            entries.add(entry);
          } else {
            addProvisionalEntry(entries, sameEntries, entry);
          }
          if (entries.size() > MAX_ENTRY_COUNT) {
            entries.stream()
                .filter(HalfOpenPolicy::isPassedTrial)
                .findFirst()
                .ifPresent(entries::remove);
          }
        },
        callback);
  }

  /**
   * An earlier exit confirms {@code entry}: for its input if that exit had the same, otherwise for
   * all inputs. A run that survives removes its entry, which must therefore replace neither a trial
   * nor the confirmed entry of another input. An exit with another input stays too, but from then
   * on confirms only that input.
   *
   * @param sameEntries those of {@code entries} with the key and operation of {@code entry}
   */
  private static void addProvisionalEntry(
      List<QuarantineEntry> entries, List<QuarantineEntry> sameEntries, QuarantineEntry entry) {
    QuarantineEntry.Builder added = entry.toBuilder();
    List<QuarantineEntry> replacedEntries = new ArrayList<>();
    List<QuarantineEntry> narrowedEntries = new ArrayList<>();
    for (QuarantineEntry other : sameEntries) {
      added.setEarlierTrialCount(
          Math.max(added.getEarlierTrialCount(), HalfOpenPolicy.countTrials(other)));
      boolean isSameInput = other.getInputHash() == entry.getInputHash();
      if (HalfOpenPolicy.isPassedTrial(other)
          || (other.getConfirmsOnlyItsInput() && !isSameInput)) {
        continue;
      }
      if (!other.getConfirmed() || isSameInput || other.getInputHash() == 0) {
        if (other.getTrialCount() > 0) {
          return;
        }
        replacedEntries.add(other);
      }
      if (other.getConfirmed()
          || other.getProvisionalProcessId() != entry.getProvisionalProcessId()) {
        added.setConfirmed(true);
        if (!isSameInput) {
          added.clearInputHash();
          if (!other.getConfirmed()) {
            narrowedEntries.add(other.toBuilder().setConfirmsOnlyItsInput(true).build());
          }
        }
      }
    }
    entries.removeAll(replacedEntries);
    entries.addAll(narrowedEntries);
    entries.add(added.build());
  }

  public void removeEntries(Predicate<QuarantineEntry> filter, Callback callback) {
    updateEntries(entries -> entries.removeIf(filter), callback);
  }

  /** Records that the process {@code processId} has survived its trials on {@code key}. */
  public void passTrials(long processId, String key, Callback callback) {
    updateEntries(
        entries ->
            entries.replaceAll(
                entry ->
                    entry.getKey().equals(key) && HalfOpenPolicy.isRunningTrial(entry, processId)
                        ? HalfOpenPolicy.passTrial(entry)
                        : entry),
        callback);
  }

  /** See {@link HalfOpenPolicy.Recorder}. */
  public void replaceEntry(QuarantineEntry expected, QuarantineEntry next, Callback callback) {
    updateEntries(
        entries -> {
          if (entries.remove(expected)) {
            entries.add(next);
          }
        },
        callback);
  }

  static List<QuarantineEntry> decodeEntries(@Nullable Found object) throws CorruptObjectException {
    return object == null
        ? List.of()
        : ObjectFormat.QUARANTINE
            .decode(ObjectNames.QUARANTINE, object.body(), QuarantineRecord.parser())
            .getEntriesList();
  }

  private void updateEntries(Consumer<List<QuarantineEntry>> change, Callback callback) {
    store.get(
        GetRequest.of(ObjectNames.QUARANTINE),
        result -> applyChange(result instanceof Found found ? found : null, change, callback));
  }

  private void applyChange(
      @Nullable Found object, Consumer<List<QuarantineEntry>> change, Callback callback) {
    List<QuarantineEntry> previous;
    try {
      previous = decodeEntries(object);
    } catch (CorruptObjectException e) {
      callback.onFailed(e);
      return;
    }
    List<QuarantineEntry> next = new ArrayList<>(previous);
    change.accept(next);
    if (next.equals(previous)) {
      callback.onCompleted(previous);
      return;
    }
    if (next.size() > MAX_ENTRY_COUNT) {
      callback.onFailed(
          new IllegalStateException(
              "the quarantine has its maximum of " + MAX_ENTRY_COUNT + " entries"));
      return;
    }
    QuarantineRecord record =
        QuarantineRecord.newBuilder()
            .addAllEntries(next)
            .setNonce(scheduler.getRandom().nextLong())
            .build();
    store.compareAndSwap(
        ObjectNames.QUARANTINE,
        ObjectFormat.QUARANTINE.encode(record),
        object == null ? null : object.etag(),
        HEDGE_DELAY_NANOS,
        result -> {
          if (result instanceof Superseded superseded) {
            applyChange(superseded.current(), change, callback);
          } else {
            callback.onCompleted(previous);
          }
        });
  }
}
