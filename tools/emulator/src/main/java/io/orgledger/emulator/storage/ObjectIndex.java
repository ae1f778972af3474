package io.orgledger.emulator.storage;

import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** The durable objects and their segments. One thread applies entries; any thread reads. */
final class ObjectIndex {
  private final Map<String, Entry> entries;
  // Separate from the hash map, so that a GET or an overwrite does not search a skip list.
  private final NavigableSet<String> sortedNames = new ConcurrentSkipListSet<>();
  private final Map<Integer, Segment> segments = new ConcurrentHashMap<>();

  /** Takes ownership of the concurrent map {@code entries}, whose segments must all be given. */
  ObjectIndex(Map<String, Entry> entries, Collection<Segment> segments) {
    this.entries = entries;
    segments.forEach(this::addSegment);
    entries.values().parallelStream().forEach(entry -> getSegment(entry).addLiveEntry(entry));
    // Sorted insertion keeps the search path of the skip list in the CPU cache.
    entries.keySet().parallelStream().sorted().forEach(sortedNames::add);
  }

  @Nullable Entry getEntry(String name) {
    return entries.get(name);
  }

  Collection<Entry> getEntries() {
    return entries.values();
  }

  Iterator<String> iterateNames(String firstName) {
    return sortedNames.tailSet(firstName, true).iterator();
  }

  void applyEntry(Entry entry) {
    Entry previous =
        entry.isDelete() ? entries.remove(entry.name()) : entries.put(entry.name(), entry);
    if (previous != null) {
      getSegment(previous).removeLiveEntry(previous);
    }
    if (entry.isDelete()) {
      sortedNames.remove(entry.name());
    } else {
      getSegment(entry).addLiveEntry(entry);
    }
  }

  /**
   * Called before {@link #applyEntry} creates an object. Otherwise a LIST could omit an object that
   * an earlier GET has returned. A LIST skips names that have no entry.
   */
  void addName(String name) {
    sortedNames.add(name);
  }

  private Segment getSegment(Entry entry) {
    return Objects.requireNonNull(segments.get(entry.segmentId()));
  }

  @Nullable Segment findSegment(int id) {
    return segments.get(id);
  }

  Collection<Segment> getSegments() {
    return segments.values();
  }

  void addSegment(Segment segment) {
    segments.put(segment.getId(), segment);
  }

  void removeSegment(Segment segment) {
    segments.remove(segment.getId());
  }
}
