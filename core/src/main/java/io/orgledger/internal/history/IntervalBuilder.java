package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Sorts packed records into the sections of an interval object, in steps of bounded work. */
final class IntervalBuilder {
  private final List<WireBuffer> inputs;
  private final int blockBytes;
  private final int[] sectionLengths = new int[HistoryNames.PARTITION_COUNT];
  private final List<ByteString> blocks = new ArrayList<>();
  private final WireBuffer block;

  // For each record in input order; empty before the first step.
  private byte[][] arrays = new byte[0][];
  private int[] offsets = new int[0];
  private int[] order = new int[0];
  private int position;
  private int partition;
  private long minTime = Long.MAX_VALUE;
  private boolean hasErasure;

  private IntervalBuilder(List<WireBuffer> inputs, int blockBytes) {
    this.inputs = inputs;
    this.blockBytes = blockBytes;
    long inputBytes = inputs.stream().mapToLong(WireBuffer::getLength).sum();
    block = new WireBuffer((int) Math.min(inputBytes, blockBytes + blockBytes / 8));
  }

  /**
   * Passes on {@code header} with the fields that describe {@code inputs}, and the object's body.
   */
  static void buildObject(
      Scheduler scheduler,
      List<WireBuffer> inputs,
      int blockBytes,
      Interval header,
      BiConsumer<Interval, ByteString> callback) {
    var builder = new IntervalBuilder(inputs, blockBytes);
    scheduler.computeInSteps(
        builder::runStep,
        () -> callback.accept(builder.describeObject(header), ByteString.copyFrom(builder.blocks)));
  }

  private Interval describeObject(Interval header) {
    Interval.Builder interval =
        header.toBuilder()
            .setAfterTime(Math.min(minTime - 1, header.getEndTime()))
            .setHasErasure(hasErasure);
    if (!blocks.isEmpty()) {
      Arrays.stream(sectionLengths).forEach(interval::addSectionLengths);
    }
    return interval.build();
  }

  /** Returns whether all records are in blocks. */
  private boolean runStep() {
    byte[][] sources = position == 0 ? sortRecords() : arrays;
    for (int stepBytes = 0;
        position < order.length && stepBytes < ArchiveTask.SLICE_BYTES;
        position++) {
      byte[] bytes = sources[order[position]];
      int offset = offsets[order[position]];
      int recordPartition = HistoryNames.getPartition(PackedChanges.getKeyHash(bytes, offset));
      if (recordPartition != partition || block.getLength() >= blockBytes) {
        finishBlock();
        partition = recordPartition;
      }
      int length = PackedChanges.getLength(bytes, offset);
      block.writeBytes(bytes, offset, length);
      minTime = Math.min(minTime, PackedChanges.getTime(bytes, offset));
      hasErasure |= PackedChanges.isErasure(bytes, offset);
      stepBytes += length;
    }
    if (position < order.length) {
      return false;
    }
    finishBlock();
    return true;
  }

  private void finishBlock() {
    if (block.getLength() > 0) {
      ByteString encoded = ChangeBlocks.encodeBlock(block);
      blocks.add(encoded);
      sectionLengths[partition] += encoded.size();
      block.truncate(0);
    }
  }

  /** Sorts primitives, in which a record's index replaces the low bits of its key's hash. */
  private byte[][] sortRecords() {
    int count = 0;
    for (WireBuffer input : inputs) {
      for (int offset = 0;
          offset < input.getLength();
          offset += PackedChanges.getLength(input.getArray(), offset)) {
        count++;
      }
    }
    byte[][] sources = new byte[count][];
    offsets = new int[count];
    long[] hashes = new long[count];
    long[] times = new long[count];
    long[] sortKeys = new long[count];
    long indexMask = Long.highestOneBit(count) * 2 - 1;
    int index = 0;
    for (WireBuffer input : inputs) {
      byte[] bytes = input.getArray();
      for (int offset = 0;
          offset < input.getLength();
          offset += PackedChanges.getLength(bytes, offset)) {
        sources[index] = bytes;
        offsets[index] = offset;
        hashes[index] = PackedChanges.getKeyHash(bytes, offset);
        times[index] = PackedChanges.getTime(bytes, offset);
        sortKeys[index] = (hashes[index] & ~indexMask) | index;
        index++;
      }
    }
    Arrays.sort(sortKeys);
    order = new int[count];
    boolean isSorted = true;
    for (index = 0; index < count; index++) {
      order[index] = (int) (sortKeys[index] & indexMask);
      isSorted &= index == 0 || compareRecords(hashes, times, order[index - 1], order[index]) <= 0;
    }
    if (!isSorted) {
      order =
          Arrays.stream(order)
              .boxed()
              .sorted((left, right) -> compareRecords(hashes, times, left, right))
              .mapToInt(Integer::intValue)
              .toArray();
    }
    arrays = sources;
    return sources;
  }

  private static int compareRecords(long[] hashes, long[] times, int left, int right) {
    int result = Long.compare(hashes[left], hashes[right]);
    return result != 0 ? result : Long.compare(times[left], times[right]);
  }
}
