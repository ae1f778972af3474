package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The periods in which the answers of one organization prove a round to have been current. */
final class RoundPeriods {
  private final Map<Long, Long> firstEndMicrosByRound = new HashMap<>();
  private final Map<Long, Long> lastStartMicrosByRound = new HashMap<>();

  RoundPeriods(OrgHistory history) {
    // A duplicate has the round that saved it, which may have ended.
    Stream.concat(
            history.writes().stream()
                .map(SavedWrite::call)
                .filter(call -> !call.isRepeatedAnswer()),
            history.listObservations().stream().filter(call -> !call.getKind().isStoreRead()))
        .forEach(this::addAnswer);
  }

  private void addAnswer(Call call) {
    firstEndMicrosByRound.merge(call.getRound(), call.endMicros(), Math::min);
    lastStartMicrosByRound.merge(call.getRound(), call.startMicros(), Math::max);
  }

  boolean isCurrentThroughout(long round, long startMicros, long endMicros) {
    return firstEndMicrosByRound.getOrDefault(round, Long.MAX_VALUE) < startMicros
        && lastStartMicrosByRound.getOrDefault(round, Long.MIN_VALUE) > endMicros;
  }
}
