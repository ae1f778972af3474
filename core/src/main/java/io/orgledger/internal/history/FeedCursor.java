package io.orgledger.internal.history;

import com.google.protobuf.CodedInputStream;
import io.orgledger.internal.base.WireBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;

/**
 * A position in each of some consecutive partitions, from {@code firstPartition} on.
 *
 * @param erasureTime the time of the latest erasure for which the reader may lack earlier records,
 *     or 0. It can be later than all positions
 */
public record FeedCursor(int firstPartition, List<PartitionCursor> positions, long erasureTime) {
  private static final int FORMAT = 1;

  public FeedCursor(int firstPartition, List<PartitionCursor> positions) {
    this(firstPartition, positions, /* erasureTime= */ 0);
  }

  /** Returns the start of the part with {@code index}, counted from 0, of {@code count} parts. */
  public static FeedCursor ofOldest(int index, int count) {
    int first = index * HistoryNames.PARTITION_COUNT / count;
    int end = (index + 1) * HistoryNames.PARTITION_COUNT / count;
    return new FeedCursor(first, Collections.nCopies(end - first, PartitionCursor.OLDEST));
  }

  public boolean containsKey(String key) {
    int partition = HistoryNames.getPartition(key);
    return partition >= firstPartition && partition < firstPartition + positions.size();
  }

  /** Returns the time up to which all records have been read. */
  public long getCompleteTime() {
    return positions.stream().mapToLong(PartitionCursor::time).min().orElseThrow();
  }

  /** Returns the time after which no record has been read. */
  long getLatestTime() {
    return positions.stream().mapToLong(PartitionCursor::windowEndTime).max().orElseThrow();
  }

  /** Returns the position of a reader that has discarded the records after {@code time}. */
  FeedCursor rewindToTime(long time) {
    return new FeedCursor(
        firstPartition,
        positions.stream()
            .map(
                position ->
                    position.time() >= time
                        ? PartitionCursor.afterTime(time)
                        : new PartitionCursor(
                            position.time(),
                            Math.min(position.windowEndTime(), time),
                            position.positionKeyHash(),
                            position.positionTime()))
            .toList(),
        erasureTime);
  }

  /** Returns URL-safe text. Times are differences, so a cursor at one time has 60 characters. */
  public String encode() {
    var output = new WireBuffer(0);
    output.writeVarint(FORMAT);
    output.writeVarint(firstPartition);
    long completeTime = getCompleteTime();
    output.writeVarint(completeTime);
    for (PartitionCursor position : positions) {
      output.writeVarint(position.time() - completeTime);
      output.writeVarint(position.windowEndTime() - position.time());
      if (position.windowEndTime() > position.time()) {
        output.writeVarint(position.positionKeyHash());
        output.writeVarint(position.positionTime());
      }
    }
    if (erasureTime != 0) {
      output.writeVarint(erasureTime);
    }
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(output.toByteString().toByteArray());
  }

  /**
   * Decodes {@code text}, which must be a cursor of this one's partitions.
   *
   * @throws IllegalArgumentException if it is not
   */
  public FeedCursor decodeLaterCursor(String text) {
    String message = "cursor must be the next_cursor of an earlier page of this partition";
    try {
      CodedInputStream input = CodedInputStream.newInstance(Base64.getUrlDecoder().decode(text));
      boolean isValid = input.readUInt64() == FORMAT && input.readUInt64() == firstPartition;
      long completeTime = input.readUInt64();
      List<PartitionCursor> decoded = new ArrayList<>();
      for (int index = 0; index < positions.size(); index++) {
        long time = completeTime + input.readUInt64();
        long endTime = time + input.readUInt64();
        isValid &= time >= 0 && endTime >= time;
        decoded.add(
            endTime > time
                ? new PartitionCursor(time, endTime, input.readUInt64(), input.readUInt64())
                : PartitionCursor.afterTime(time));
      }
      long decodedErasureTime = input.isAtEnd() ? 0 : input.readUInt64();
      if (isValid && decodedErasureTime >= 0 && input.isAtEnd()) {
        return new FeedCursor(firstPartition, decoded, decodedErasureTime);
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(message, e);
    }
    throw new IllegalArgumentException(message);
  }
}
