package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a stored log: its root, and the indexes of that root's runs. */
public final class LogImage {
  /** Records overlap and repeat, so the most advanced one tells a key's listing. */
  private static final Comparator<RecordFragment> PROGRESS_ORDER =
      Comparator.comparingLong(RecordFragment::round)
          .thenComparingLong(RecordFragment::lastVersion)
          .thenComparing(RecordFragment::listing);

  private static final int PARSED_BYTES_PER_BYTE = 3;

  private final Root root;
  private final String etag;
  private final List<RunDirectory> runs;
  private final Map<String, List<RecordFragment>> rootFragments = new HashMap<>();

  /** The bytes by which decompression has enlarged the root's batches. */
  private long decompressionBytes;

  /**
   * The highest round of a key that the log has a record of, and the size of the key's records in
   * runs.
   */
  public record KeyListing(
      String key,
      long round,
      Listing listing,
      long lastVersion,
      long nextDueMillis,
      long runBytes) {}

  LogImage(Root root, String etag, List<RunDirectory> runs) throws CorruptObjectException {
    this.root = root;
    this.etag = etag;
    this.runs = runs;
    String rootName = ObjectNames.getRootName(root.getLogId());
    try {
      for (ByteString storedBatch : root.getBatchesList()) {
        ByteString batch = BatchCompression.decompressBatch(rootName, storedBatch);
        decompressionBytes += batch.size() - storedBatch.size();
        BatchScanner.scanBatch(batch, this::addRootFragment);
      }
    } catch (IOException e) {
      throw new CorruptObjectException(rootName, "malformed batch: " + e.getMessage());
    }
  }

  private void addRootFragment(RecordFragment fragment) {
    rootFragments.computeIfAbsent(fragment.key(), unused -> new ArrayList<>(1)).add(fragment);
  }

  /** Estimates the heap that this image retains. */
  public long getMemoryBytes() {
    return PARSED_BYTES_PER_BYTE * (root.getSerializedSize() + decompressionBytes)
        + runs.stream().mapToLong(RunDirectory::getMemoryBytes).sum();
  }

  public Root getRoot() {
    return root;
  }

  public String getEtag() {
    return etag;
  }

  public boolean isOpen() {
    return root.getState() == LogState.LOG_STATE_OPEN;
  }

  public @Nullable KeyListing findListing(String key) {
    RecordFragment last = null;
    long runBytes = 0;
    for (RecordFragment fragment : getFragments(key)) {
      runBytes += fragment.length();
      last = last == null || PROGRESS_ORDER.compare(fragment, last) > 0 ? fragment : last;
    }
    return last == null
        ? null
        : new KeyListing(
            key, last.round(), last.listing(), last.lastVersion(), last.nextDueMillis(), runBytes);
  }

  /** Returns the keys that the log has a record of, including those that it has dropped. */
  public List<String> getKeys() {
    return getEncodedKeys().stream().map(ByteString::toStringUtf8).toList();
  }

  /** Like {@link #getKeys}, in UTF-8. The keys share the bytes of the indexes. */
  public List<ByteString> getEncodedKeys() {
    Set<ByteString> keys = new LinkedHashSet<>();
    runs.stream().flatMap(RunDirectory::streamEncodedKeys).forEach(keys::add);
    new TreeSet<>(rootFragments.keySet()).forEach(key -> keys.add(ByteString.copyFromUtf8(key)));
    return List.copyOf(keys);
  }

  /** Returns, with repeats, the keys that have a timer in any record, current or not. */
  public List<ByteString> getEncodedKeysWithTimers() {
    return Stream.concat(
            runs.stream().flatMap(RunDirectory::streamEncodedKeysWithTimers),
            rootFragments.values().stream()
                .flatMap(List::stream)
                .filter(fragment -> fragment.nextDueMillis() != 0)
                .map(fragment -> ByteString.copyFromUtf8(fragment.key())))
        .toList();
  }

  /** Returns the listings of those {@code keys} that the log still has custody of. */
  public List<KeyListing> getListings(List<String> keys) {
    List<KeyListing> listings = new ArrayList<>();
    for (String key : keys) {
      KeyListing listing = findListing(key);
      if (listing != null && listing.listing() != Listing.LISTING_DROPPED) {
        listings.add(listing);
      }
    }
    return listings;
  }

  /**
   * Returns false if the write of {@code change}, a record of this log, waited for a run in vain.
   */
  public boolean hasSavedWrite(ChangeRecord change) {
    KeyListing listing = findListing(change.getKey());
    return listing == null
        || listing.round() != change.getRound()
        || listing.lastVersion() >= change.getVersion();
  }

  /** Returns whether this image proves that {@code round} of {@code key} has ended (rule 2). */
  public boolean hasRoundEnded(String key, long round) {
    KeyListing listing = findListing(key);
    return !isOpen()
        || (listing != null
            && listing.round() == round
            && listing.listing() == Listing.LISTING_RELEASED);
  }

  /** {@code runId} must be that of a fragment of this image. */
  RunDirectory getRun(long runId) {
    return runs.stream().filter(run -> run.getRunId() == runId).findFirst().orElseThrow();
  }

  List<RecordFragment> getFragments(String key) {
    List<RecordFragment> fragments = new ArrayList<>(rootFragments.getOrDefault(key, List.of()));
    long keyHash = Text.computeHash(key);
    for (RunDirectory run : runs) {
      run.collectFragments(key, keyHash, fragments);
    }
    return fragments;
  }
}
