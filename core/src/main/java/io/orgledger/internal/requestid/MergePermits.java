package io.orgledger.internal.requestid;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.IdRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Bounds the merges of request ids that the states of one replica run at once. */
public final class MergePermits {
  /** Each merge holds up to eight input pages and one output page in the heap. */
  private static final int MAX_MERGE_COUNT = 3;

  /** Includes the merges that wait for a failing object, which the lower bound does not count. */
  private static final int MAX_TOTAL_COUNT = 24;

  /** The output page, its encoding, and the body of the input page that is being read. */
  private static final int WORKING_PAGE_COUNT = 3;

  private final MemoryBudget.Account account;
  private final Predicate<String> isKeyFailing;
  private final List<String> mergingKeys = new ArrayList<>();

  public MergePermits(Predicate<String> isKeyFailing, MemoryBudget memory) {
    account = memory.getAccount("id_merges", MemoryBudget.Priority.RECLAIM);
    this.isKeyFailing = isKeyFailing;
  }

  /** Returns the memory for a merge of {@code inputs}, or null if it gets no permit. */
  MemoryBudget.@Nullable Reservation tryAcquire(String key, List<IdRun> inputs, long pageBytes) {
    long countedMergeCount =
        isKeyFailing.test(key)
            ? mergingKeys.size()
            : mergingKeys.stream().filter(isKeyFailing.negate()).count();
    if (countedMergeCount >= MAX_MERGE_COUNT || mergingKeys.size() == MAX_TOTAL_COUNT) {
      return null;
    }
    long inputBytes =
        inputs.stream().mapToLong(run -> run.getSizeBytes() / run.getPagesCount()).sum();
    MemoryBudget.Reservation memory =
        account.tryReserve(inputBytes + WORKING_PAGE_COUNT * Math.min(inputBytes, pageBytes));
    if (memory != null) {
      mergingKeys.add(key);
    }
    return memory;
  }

  void release(String key) {
    mergingKeys.remove(key);
  }

  public int getMergeCount() {
    return mergingKeys.size();
  }
}
