package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.Limits;
import io.orgledger.api.Namespace;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RestorePlan;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.proto.Restore;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.UndoneRanges;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans and applies the write that returns a key's entries and timers to a past version. A plan has
 * qualified names, so entries of format 1 move as in any other write.
 */
public final class Restores {
  /** Bounds the run of the command, in which each entry pins its page. */
  private static final int MAX_ITEM_COUNT = 50_000;

  /** The {@linkplain PastValues#getHeapBytes heap} of the past values of the largest plan. */
  public static final long MAX_PAST_BYTES =
      Limits.MAX_INPUT_BYTES + (long) MAX_ITEM_COUNT * PastValues.ENTRY_HEAP_BYTES;

  private Restores() {}

  /** Compares two views of one key. May miss a page. */
  public static RestorePlan planRestore(StateReader current, PastView past, long round) {
    MessageTable.checkRestore(current, past.getVersion());
    Set<String> names = new LinkedHashSet<>();
    Set<String> timerIds = new LinkedHashSet<>();
    List<String> storedNames = past.listChangedNames();
    current.overlay.prefetch(storedNames);
    for (String storedName : storedNames) {
      String name = StoredNames.findQualifiedName(storedName);
      if (name != null) {
        names.add(name);
        if (ContestedNames.isContested(storedName)) {
          names.add(StoredNames.LEDGER.qualifyName(storedName));
        }
      } else if (storedName.startsWith(StoredNames.TIMER_PREFIX)) {
        timerIds.add(storedName.substring(StoredNames.TIMER_PREFIX.length()));
      }
    }
    Restore.Builder restore =
        Restore.newBuilder()
            .setBaseVersion(current.getVersion())
            .setTargetVersion(past.getVersion())
            .setUndoneRanges(
                UndoneRanges.appendRange(
                    past.overlay.get(StoredNames.UNDONE_VERSIONS),
                    past.getVersion(),
                    current.getVersion()));
    List<EntryChange> changes = new ArrayList<>();
    for (String name : names) {
      ByteString currentValue = getEntry(current, name);
      ByteString pastValue = getEntry(past, name);
      if (!Objects.equals(currentValue, pastValue)) {
        changes.add(createChange(name, currentValue, pastValue));
        Restore.Entry.Builder entry = restore.addEntriesBuilder().setName(name);
        if (pastValue != null) {
          entry.setValue(pastValue);
        }
      }
    }
    timerIds.forEach(id -> addTimer(current, past, id, restore));
    byte[] content = restore.build().toByteArray();
    int itemCount = restore.getEntriesCount() + restore.getTimersCount();
    if (itemCount > MAX_ITEM_COUNT || content.length > Limits.MAX_INPUT_BYTES) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "the restore has %d entries and timers with %d bytes, limits are %d and %d"
              .formatted(itemCount, content.length, MAX_ITEM_COUNT, Limits.MAX_INPUT_BYTES));
    }
    return new RestorePlan(
        new KeyVersion(round, current.getVersion()),
        past.getVersion(),
        changes,
        restore.getTimersCount(),
        content);
  }

  private static void addTimer(
      StateReader current, PastView past, String id, Restore.Builder restore) {
    StoredTimer timer = findTimer(past, id);
    if (!Objects.equals(timer, findTimer(current, id))) {
      Restore.Timer.Builder item = restore.addTimersBuilder().setId(id);
      if (timer != null) {
        item.setValue(timer);
      }
    }
  }

  private static @Nullable StoredTimer findTimer(StateReader view, String id) {
    StoredTimer timer = DueTable.TIMERS.find(view.overlay, id);
    return timer == null
        ? null
        : timer.toBuilder()
            .setInput(Payloads.readInput(view.overlay, id, timer))
            .clearSeparateInput()
            .build();
  }

  /** Implements {@link Transaction#applyRestore}; {@code timerSetter} takes a stored id. */
  static List<EntryChange> applyRestore(
      StateReader transaction,
      byte[] content,
      BiConsumer<String, @Nullable StoredTimer> timerSetter) {
    Restore restore;
    try {
      restore = Restore.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new RejectedException(ErrorCodes.INVALID, "malformed restore plan: " + e.getMessage());
    }
    long version = transaction.getVersion() - 1;
    if (restore.getBaseVersion() != version) {
      throw new RejectedException(
          ErrorCodes.STALE_PLAN,
          "the plan is for version " + restore.getBaseVersion() + ", but the key has " + version);
    }
    transaction.overlay.prefetch(
        restore.getEntriesList().stream()
            .map(
                entry ->
                    StoredNames.encodeEntryName(
                        Namespace.findByQualifiedName(entry.getName()),
                        toLocalName(entry.getName())))
            .toList());
    // All reads come first, since one entry of format 1 can be the evidence for another.
    List<EntryChange> changes = new ArrayList<>();
    for (Restore.Entry entry : restore.getEntriesList()) {
      String name = entry.getName();
      changes.add(createChange(name, getEntry(transaction, name), findValue(entry)));
    }
    for (Restore.Timer timer : restore.getTimersList()) {
      timerSetter.accept(timer.getId(), timer.hasValue() ? timer.getValue() : null);
    }
    for (Restore.Entry entry : restore.getEntriesList()) {
      String name = entry.getName();
      transaction.entries.set(
          Namespace.findByQualifiedName(name), toLocalName(name), findValue(entry));
    }
    // Gives the change record the old value, which a restore to an earlier version needs.
    transaction.overlay.get(StoredNames.UNDONE_VERSIONS);
    transaction.overlay.set(StoredNames.UNDONE_VERSIONS, restore.getUndoneRanges());
    return changes;
  }

  private static @Nullable ByteString findValue(Restore.Entry entry) {
    return entry.hasValue() ? entry.getValue() : null;
  }

  private static @Nullable ByteString getEntry(StateReader view, String qualifiedName) {
    return view.entries.get(
        Namespace.findByQualifiedName(qualifiedName), toLocalName(qualifiedName));
  }

  private static String toLocalName(String qualifiedName) {
    return ScheduledItems.toLocalId(qualifiedName);
  }

  private static EntryChange createChange(
      String name, @Nullable ByteString oldValue, @Nullable ByteString newValue) {
    return new EntryChange(
        name,
        oldValue == null ? null : oldValue.toByteArray(),
        newValue == null ? null : newValue.toByteArray(),
        /* isOldValueKnown= */ true);
  }
}
