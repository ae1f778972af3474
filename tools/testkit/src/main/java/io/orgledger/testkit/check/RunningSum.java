package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Attempt;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The sum of the amounts of a key's writes up to a version. It is exact unless a write's outcome
 * stayed unknown; such a write may be included once or not at all.
 */
final class RunningSum {
  /** With more writes of unknown outcome, their subsets give nearly every sum in their range. */
  private static final int MAX_SUBSET_SIZE = 12;

  private final long[] versions;
  private final long[] sums;
  private final List<RecordedWrite> uncertainWrites;

  RunningSum(List<RecordedWrite> writes) {
    uncertainWrites = writes.stream().filter(RecordedWrite::isUncertain).toList();
    List<Attempt> saved =
        writes.stream()
            .map(write -> write.acknowledgement)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(Attempt::getVersion))
            .toList();
    versions = saved.stream().mapToLong(Attempt::getVersion).toArray();
    sums = saved.stream().mapToLong(Attempt::getAmount).toArray();
    Arrays.parallelPrefix(sums, Long::sum);
  }

  /** Returns the sum of the acknowledged writes up to and including {@code version}. */
  long getAcknowledgedSum(long version) {
    int index = Arrays.binarySearch(versions, version);
    int lastIndex = index >= 0 ? index : -index - 2;
    return lastIndex < 0 ? 0 : sums[lastIndex];
  }

  /** Returns whether an observer could see {@code sum} at {@code version} by {@code endMicros}. */
  boolean allowsSum(long version, long sum, long endMicros) {
    long difference = sum - getAcknowledgedSum(version);
    return difference == 0 || findUncertainSums(endMicros).test(difference);
  }

  private LongPredicate findUncertainSums(long endMicros) {
    long[] amounts =
        uncertainWrites.stream()
            .filter(write -> write.firstEffectiveMicros <= endMicros)
            .mapToLong(write -> write.getRequest().getAmount())
            .toArray();
    if (amounts.length > MAX_SUBSET_SIZE) {
      long minimum = LongStream.of(amounts).filter(amount -> amount < 0).sum();
      long maximum = LongStream.of(amounts).filter(amount -> amount > 0).sum();
      return sum -> sum >= minimum && sum <= maximum;
    }
    Set<Long> subsetSums = new HashSet<>(Set.of(0L));
    for (long amount : amounts) {
      subsetSums.addAll(subsetSums.stream().map(sum -> sum + amount).toList());
    }
    return subsetSums::contains;
  }
}
