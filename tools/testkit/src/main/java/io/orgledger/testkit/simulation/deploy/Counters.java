package io.orgledger.testkit.simulation.deploy;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;

/**
 * An application with one counter for each key, and the check of its results. Unlike the reference
 * model it needs constant memory for each key, so it suits millions of keys and writes.
 */
final class Counters {
  private static final Command<Long, Long> ADD =
      Command.of(
          "add", 1, Codec.LONG, Codec.LONG, (transaction, amount) -> transaction.add("n", amount));

  static final Application APPLICATION = Application.newBuilder().addCommand(ADD).build();

  private final int[] submittedCounts;
  private final int[] highestTotals;

  /** The sum of the acknowledged totals, less that of 1 to the number of submitted writes. */
  private final long[] totalSurpluses;

  private final boolean[] hasFailedWrite;
  private long writeCount;

  /** One increment; {@code minTotal} exceeds every total that was acknowledged before it began. */
  record Increment(int keyIndex, int minTotal, long writeNumber, long wallMillis) {
    Request encodeRequest() {
      RequestId requestId = RequestId.of(Long.toString(writeNumber), wallMillis);
      return Messages.encodeSubmission(
          Write.of(KeyNames.formatKey(keyIndex), requestId, ADD, 1L), writeNumber);
    }
  }

  Counters(int keyCount) {
    submittedCounts = new int[keyCount];
    highestTotals = new int[keyCount];
    totalSurpluses = new long[keyCount];
    hasFailedWrite = new boolean[keyCount];
  }

  Increment startIncrement(int keyIndex, long wallMillis) {
    totalSurpluses[keyIndex] -= ++submittedCounts[keyIndex];
    return new Increment(keyIndex, highestTotals[keyIndex] + 1, ++writeCount, wallMillis);
  }

  /** Checks {@code response}, and returns whether it acknowledges the write. */
  boolean finishIncrement(Increment increment, Response response) {
    int keyIndex = increment.keyIndex();
    if (response.getStatus() != Response.Status.STATUS_SAVED
        && response.getStatus() != Response.Status.STATUS_DUPLICATE) {
      hasFailedWrite[keyIndex] = true;
      return false;
    }
    long total = Codec.LONG.decode(response.getResult().toByteArray());
    check(
        total >= increment.minTotal() && total <= submittedCounts[keyIndex],
        "key index %d: a write is lost or doubled: total %d, expected [%d, %d]",
        keyIndex,
        total,
        increment.minTotal(),
        submittedCounts[keyIndex]);
    highestTotals[keyIndex] = Math.max(highestTotals[keyIndex], (int) total);
    totalSurpluses[keyIndex] += total;
    return true;
  }

  /** Checks that concurrent writes got different totals. No write may be pending. */
  void checkTotalsAreDistinct() {
    for (int keyIndex = 0; keyIndex < submittedCounts.length; keyIndex++) {
      check(
          hasFailedWrite[keyIndex] || totalSurpluses[keyIndex] == 0,
          "key index %d: a write is lost or doubled: the totals are not 1 to %d",
          keyIndex,
          submittedCounts[keyIndex]);
    }
  }
}
