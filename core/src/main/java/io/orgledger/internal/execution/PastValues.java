package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.NameRange;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.state.KeyState;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the entries that a key's later writes have changed were at one version, by stored name. With
 * the state after those writes, it gives the state at that version.
 */
public final class PastValues {
  /** The value of an entry that did not exist. Compared by identity. */
  static final ByteString ABSENT = ByteString.copyFromUtf8("absent");

  /** The objects of an entry, besides the bytes of its name and value. */
  static final int ENTRY_HEAP_BYTES = 140;

  final NavigableMap<String, ByteString> values = new TreeMap<>(EntryNames.ORDER);

  /** The names of {@link #values} whose first later write has no old value. */
  final SortedSet<String> unknownNames = new TreeSet<>(EntryNames.ORDER);

  /** The stored names that are collected; null for all. */
  private final @Nullable List<NameRange> ranges;

  private long heapBytes;
  private long version = -1;
  private long lastVersion;
  private long lastTime;

  public PastValues(@Nullable List<NameRange> ranges) {
    this.ranges = ranges;
  }

  /** Adds the write after the last one. The first write follows the past version. */
  public void addRecord(ChangeRecord record, long writeTime) {
    if (version < 0) {
      version = record.getVersion() - 1;
    }
    lastVersion = record.getVersion();
    lastTime = writeTime;
    for (var entry : record.getEntriesList()) {
      String name = entry.getName();
      if (!values.containsKey(name) && (ranges == null || coversRange(name, name + '\0'))) {
        heapBytes += ENTRY_HEAP_BYTES + name.length();
        setValue(name, entry.hasOldValue() ? entry.getOldValue() : null);
        if (entry.getOldValueUnknown()) {
          unknownNames.add(name);
        }
      }
    }
  }

  /** Sets the past value of {@code name}, or null if there was no such entry. */
  public void setValue(String name, @Nullable ByteString value) {
    values.put(name, value == null ? ABSENT : value);
    heapBytes += value == null ? 0 : value.size();
    unknownNames.remove(name);
  }

  boolean coversRange(String from, @Nullable String to) {
    return ranges == null || containsRange(ranges, from, to);
  }

  static boolean containsRange(List<NameRange> ranges, String from, @Nullable String to) {
    for (NameRange range : ranges) {
      if (EntryNames.compare(range.from(), from) <= 0
          && (range.to() == null || (to != null && EntryNames.compare(to, range.to()) <= 0))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the collected ranges, or null if all names are collected. */
  public @Nullable List<NameRange> getRanges() {
    return ranges;
  }

  public Set<String> getUnknownNames() {
    return Collections.unmodifiableSet(unknownNames);
  }

  public boolean hasRecords() {
    return version >= 0;
  }

  /** Returns the past version, which is that of {@code state} if there is no later write. */
  public long getVersion(KeyState state) {
    return hasRecords() ? version : state.getVersion();
  }

  public long getLastVersion() {
    return lastVersion;
  }

  public long getLastTime() {
    return lastTime;
  }

  public long getHeapBytes() {
    return heapBytes;
  }
}
