package io.orgledger.testkit.check;

import static io.orgledger.testkit.check.KeyRecords.getEndMicros;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Outcome;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a key's answers fit one history. Versions give the order of the writes, so
 * linearizability needs no search: it holds if that order agrees with real time.
 */
final class OrderCheck {
  private final KeyRecords records;

  /** The answers that prove that their version was saved, by end time. */
  private final List<Attempt> observations;

  /** Element {@code i} has the highest version among the first {@code i + 1} observations. */
  private final Attempt[] newestObservations;

  private OrderCheck(KeyRecords records) {
    this.records = records;
    observations =
        records.attempts.stream()
            .filter(attempt -> RecordedWrite.hasSavedOutcome(attempt) || readsState(attempt))
            .sorted(Comparator.comparingLong(KeyRecords::getEndMicros))
            .toList();
    newestObservations = observations.toArray(Attempt[]::new);
    for (int index = 1; index < newestObservations.length; index++) {
      if (newestObservations[index - 1].getVersion() > newestObservations[index].getVersion()) {
        newestObservations[index] = newestObservations[index - 1];
      }
    }
  }

  static void checkKey(KeyRecords records) {
    var check = new OrderCheck(records);
    records.getWrites().forEach(check::checkWrite);
    check.checkVersions();
    check.checkReads();
    check.checkRounds();
    records.finalStates.forEach(check::checkFinalVersion);
  }

  /** A holder's rejection that is not saved still depends on the state, so it is a read. */
  private static boolean readsState(Attempt attempt) {
    return attempt.getOutcome() == Outcome.READ
        || (attempt.getOutcome() == Outcome.REJECTED
            && attempt.getRound() > 0
            && !RecordedWrite.isSavedRejection(attempt));
  }

  private void checkWrite(RecordedWrite write) {
    records.addChecked(Property.EXACTLY_ONCE, write.attempts.size() > 1 ? 1 : 0);
    records.addChecked(Property.REFUSALS, write.isRefused() ? 1 : 0);
    Attempt saved = write.getSavedOutcome();
    if (saved == null) {
      return;
    }
    records.addChecked(Property.SINGLE_HISTORY, 1);
    long acknowledgedMicros =
        write.attempts.stream()
            .filter(RecordedWrite::hasSavedOutcome)
            .mapToLong(KeyRecords::getEndMicros)
            .min()
            .orElseThrow();
    for (Attempt other : write.attempts) {
      // The recorder never reuses an id with other content, so id_conflict is a violation too.
      if (readsState(other) && other.getStartMicros() >= acknowledgedMicros) {
        records.addViolation(Property.EXACTLY_ONCE, "%s is a rejected retry of %s", other, saved);
      }
      if (RecordedWrite.hasSavedOutcome(other)
          && (other.getVersion() != saved.getVersion()
              || other.getResult() != saved.getResult()
              || !other.getErrorCode().equals(saved.getErrorCode()))) {
        records.addViolation(Property.EXACTLY_ONCE, "one id has both %s and %s", saved, other);
      }
    }
    if (write.attempts.stream().filter(other -> other.getOutcome() == Outcome.SAVED).count() > 1) {
      records.addViolation(Property.EXACTLY_ONCE, "a retry of %s is not a duplicate", saved);
    }
    Attempt earlier = findNewestBefore(write.firstEffectiveMicros);
    if (earlier != null && earlier.getVersion() >= saved.getVersion()) {
      boolean wasRefused =
          write.attempts.stream().anyMatch(a -> a.getStartMicros() < write.firstEffectiveMicros);
      records.addViolation(
          wasRefused ? Property.REFUSALS : Property.SINGLE_HISTORY,
          "%s is not after %s, which ended before any attempt that could apply it",
          saved,
          earlier);
    }
  }

  private void checkVersions() {
    Map<Long, Attempt> writesByVersion = new HashMap<>();
    long uncertainCount = 0;
    for (RecordedWrite write : records.getWrites()) {
      Attempt saved = write.getSavedOutcome();
      Attempt other = saved == null ? null : writesByVersion.put(saved.getVersion(), saved);
      if (saved != null && other != null) {
        records.addViolation(Property.SINGLE_HISTORY, "%s and %s share a version", other, saved);
      }
      uncertainCount += write.isUncertain() ? 1 : 0;
    }
    FinalState state = records.getLastState();
    // Jobs and collections write versions that no client sees.
    if (!writesByVersion.isEmpty()
        && !state.hasJob()
        && state.getJobMeterTotal() == 0
        && state.getInvoicesList().stream().noneMatch(FinalInvoice::getIsCollected)) {
      long versionCount = state.getVersion() - Collections.min(writesByVersion.keySet()) + 1;
      if (versionCount > writesByVersion.size() + uncertainCount) {
        records.addViolation(
            Property.EXACTLY_ONCE,
            "%d versions were written by %d acknowledged and %d uncertain writes",
            versionCount,
            writesByVersion.size(),
            uncertainCount);
      }
    }
  }

  private void checkReads() {
    for (Attempt read : observations) {
      Attempt earlier = readsState(read) ? findNewestBefore(read.getStartMicros()) : null;
      if (earlier != null && earlier.getVersion() > read.getVersion()) {
        records.addViolation(KeyRecords.getProperty(read), "%s is stale after %s", read, earlier);
      }
    }
  }

  private void checkRounds() {
    // The retry of a write or rejection that is more than 128 rounds old has a later round.
    List<Attempt> answers =
        observations.stream()
            .filter(attempt -> !mayRepeatAnswer(attempt))
            .sorted(
                Comparator.comparingLong(Attempt::getVersion)
                    .thenComparing(OrderCheck::readsState)
                    .thenComparingLong(Attempt::getRound))
            .toList();
    records.addChecked(Property.ROUND_ORDER, answers.size());
    for (int index = 1; index < answers.size(); index++) {
      Attempt previous = answers.get(index - 1);
      if (answers.get(index).getRound() < previous.getRound()) {
        records.addViolation(Property.ROUND_ORDER, "%s follows %s", answers.get(index), previous);
      }
    }
  }

  private boolean mayRepeatAnswer(Attempt attempt) {
    return attempt.getOutcome() == Outcome.DUPLICATE
        || (RecordedWrite.isSavedRejection(attempt)
            && records.getWrite(attempt).attempts.size() > 1);
  }

  private void checkFinalVersion(FinalState state) {
    Attempt newest = findNewestBefore(Long.MAX_VALUE);
    if (newest != null
        && (state.getVersion() < newest.getVersion() || state.getRound() < newest.getRound())) {
      records.addViolation(
          Property.DURABILITY,
          "the store has round=%d version=%d after %s",
          state.getRound(),
          state.getVersion(),
          newest);
    }
  }

  /** Returns the answer with the highest version among those that ended before {@code micros}. */
  private @Nullable Attempt findNewestBefore(long micros) {
    int low = 0;
    int high = observations.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getEndMicros(observations.get(middle)) < micros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : newestObservations[low - 1];
  }
}
