package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Operations on an array of fingerprints in bit planes. Each group of 64 fingerprints has one word
 * for each bit, lowest first, so a truncation copies a prefix of each group.
 */
final class Fingerprints {
  static final int STORED_BITS = Character.SIZE;

  private static final int GROUP_SIZE = Long.SIZE;

  /** The stored encoding has this many fingerprints in a word. */
  private static final int LANE_COUNT = Long.SIZE / STORED_BITS;

  private Fingerprints() {}

  /** Converts {@code count} stored fingerprints, which are little-endian, to bit planes. */
  static long[] decodePlanes(ByteString stored, int count) {
    long[] words = new long[(count + GROUP_SIZE - 1) / GROUP_SIZE * STORED_BITS];
    ByteBuffer bytes = stored.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().get(words, 0, count / LANE_COUNT);
    for (int index = count - count % LANE_COUNT; index < count; index++) {
      long fingerprint = bytes.getChar(index * Character.BYTES);
      words[index / LANE_COUNT] |= fingerprint << (index % LANE_COUNT * STORED_BITS);
    }
    transposeGroups(words);
    return words;
  }

  /** Returns the fingerprints of {@code planes}, which are not truncated, and some padding. */
  static char[] decodeValues(long[] planes) {
    long[] words = planes.clone();
    transposeGroups(words);
    char[] values = new char[words.length * LANE_COUNT];
    for (int index = 0; index < values.length; index++) {
      values[index] = (char) (words[index / LANE_COUNT] >>> (index % LANE_COUNT * STORED_BITS));
    }
    return values;
  }

  /** Transposes the 16 x 16 bit matrix in each of a group's four lanes. */
  private static void transposeGroups(long[] words) {
    for (int start = 0; start < words.length; start += STORED_BITS) {
      swapBits(words, start, 8, 0x00ff00ff00ff00ffL);
      swapBits(words, start, 4, 0x0f0f0f0f0f0f0f0fL);
      swapBits(words, start, 2, 0x3333333333333333L);
      swapBits(words, start, 1, 0x5555555555555555L);
    }
  }

  private static void swapBits(long[] words, int start, int distance, long mask) {
    for (int pair = 0; pair < STORED_BITS / 2; pair++) {
      int low = start + pair + (pair & -distance);
      long difference = ((words[low] >>> distance) ^ words[low + distance]) & mask;
      words[low + distance] ^= difference;
      words[low] ^= difference << distance;
    }
  }

  /** Returns the lowest {@code newBits} of the {@code bits} planes. */
  static long[] truncatePlanes(long[] planes, int bits, int newBits) {
    int groupCount = planes.length / bits;
    long[] truncated = new long[groupCount * newBits];
    for (int group = 0; group < groupCount; group++) {
      System.arraycopy(planes, group * bits, truncated, group * newBits, newBits);
    }
    return truncated;
  }

  /** Returns the index of the first word of the group that has fingerprint {@code index}. */
  static int getGroupStart(int bits, int index) {
    return index / GROUP_SIZE * bits;
  }

  /** Returns whether fingerprint {@code index} equals the low {@code bits} of {@code sortKey}. */
  static boolean matchesKey(long[] planes, int bits, int index, long sortKey) {
    int start = getGroupStart(bits, index);
    int shift = index % LANE_COUNT * STORED_BITS + index % GROUP_SIZE / LANE_COUNT;
    long difference = 0;
    for (int plane = 0; plane < bits; plane++) {
      difference |= (planes[start + plane] >>> shift) ^ (sortKey >>> plane);
      // A test after every plane would be mispredicted half of the time.
      if ((plane & 3) == 3 && (difference & 1) != 0) {
        return false;
      }
    }
    return (difference & 1) == 0;
  }
}
