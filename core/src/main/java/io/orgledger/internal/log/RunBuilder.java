package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Prefetcher;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.ObjectFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Encodes one run from the keys' states in memory, in slices that keep the protocol thread
 * responsive. Each record ends at its key's current version, which may be unsaved: only a later
 * root makes the run visible, and that root thereby saves those writes.
 */
final class RunBuilder {
  private static final int SLICE_BYTES = 256 << 10;
  private static final int SLICE_KEYS = 1024;
  private static final int INITIAL_BUFFER_BYTES = 16 << 10;

  /** The hash order lets a recoverer read the records of many keys with one ranged get. */
  private static final Comparator<Input> INPUT_ORDER =
      (left, right) -> {
        int order = Long.compare(left.keyHash(), right.keyHash());
        if (order == 0 && left.key() != right.key()) {
          order = left.key().getKey().compareTo(right.key().getKey());
          return order != 0 ? order : Long.compare(left.key().getRound(), right.key().getRound());
        }
        return order != 0 ? order : Long.compare(left.afterVersion(), right.afterVersion());
      };

  private final List<ListedKey> inputKeys = new ArrayList<>();
  private final long[] afterVersions;
  private final boolean oldest;
  private final Segment segment;
  private final RunIndex.Builder index = RunIndex.newBuilder();
  private final ByteString.Output keys = ByteString.newOutput();
  private final ByteString.Output records = ByteString.newOutput(INITIAL_BUFFER_BYTES);
  private final List<DeferredWrites> deferredWrites = new ArrayList<>();
  private int position;

  private record Input(long keyHash, ListedKey key, long afterVersion) {}

  /** The run has every write of a deferred key up to {@code lastVersion}. */
  record DeferredWrites(ListedKey key, long lastVersion) {}

  /** An encoded run. */
  record Output(
      ByteString body, int indexLength, Segment segment, List<DeferredWrites> deferredWrites) {}

  /**
   * Starts a run that replaces {@code sources}.
   *
   * @param oldest whether no older segment exists, so that dropped keys need no marker
   */
  RunBuilder(List<Segment> sources, boolean oldest) {
    this.oldest = oldest;
    List<Input> inputs = new ArrayList<>();
    for (Segment source : sources) {

      for (int i = 0; i < source.getKeyCount(); i++) {
        ListedKey key = source.getKey(i);
        inputs.add(new Input(key.getKeyHash(), key, source.getAfterVersion(i)));
      }
    }
    inputs.sort(INPUT_ORDER);
    afterVersions = new long[inputs.size()];
    ListedKey previous = null;
    for (Input input : inputs) {
      if (input.key() != previous) {
        previous = input.key();
        afterVersions[inputKeys.size()] = input.afterVersion();
        inputKeys.add(previous);
      }
    }
    segment = new Segment(inputKeys.size());
  }

  /** Encodes the next slice, and returns whether any key remains. */
  boolean encodeSlice() {
    long sliceBytes = 0;
    int end = Math.min(inputKeys.size(), position + SLICE_KEYS);
    for (; position < end && sliceBytes < SLICE_BYTES; position++) {
      if (position % Prefetcher.GROUP_SIZE == 0) {
        ListedKey.prefetchRecords(inputKeys, position);
      }
      sliceBytes += encodeKey(inputKeys.get(position), afterVersions[position]);
    }
    return position < inputKeys.size();
  }

  private int encodeKey(ListedKey key, long afterVersion) {
    LogRecord record = key.createRecord(afterVersion);
    if (oldest && record.getListing() == Listing.LISTING_DROPPED) {
      return 0;
    }
    Delta delta = record.getDelta();
    int length = 0;
    if (delta.getLastVersion() > delta.getAfterVersion()) {
      ByteString frame = ObjectFormat.RUN_RECORD.encode(record);
      appendBytes(records, frame);
      length = frame.size();
    }
    ByteString keyBytes = record.getKeyBytes();
    appendBytes(keys, keyBytes);
    index
        .addKeyHashes(key.getKeyHash())
        .addKeyLengths(keyBytes.size())
        .addRounds(record.getRound())
        .addListings(record.getListingValue())
        .addLastVersions(delta.getLastVersion())
        .addNextDueMillis(delta.getNextDueMillis())
        .addRecordLengths(length);
    segment.addKey(key, delta.getAfterVersion());
    if (key.deferred) {
      deferredWrites.add(new DeferredWrites(key, delta.getLastVersion()));
    }
    return length;
  }

  private static void appendBytes(ByteString.Output output, ByteString bytes) {
    try {
      bytes.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Output build() {
    ByteString indexFrame =
        ObjectFormat.RUN_INDEX.encode(index.setKeys(keys.toByteString()).build());
    return new Output(
        indexFrame.concat(records.toByteString()), indexFrame.size(), segment, deferredWrites);
  }
}
