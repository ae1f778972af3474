package io.orgledger.ledger.job;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Keeps the actions of earlier definitions in their own entries, once a job's entry is large. */
final class JobActionStore {
  private static final int MAX_INLINE_BYTES = 1 << 20;
  private static final Codec<JobDefinition> ACTION_CODEC = Codecs.of(JobDefinition::parseFrom);

  private JobActionStore() {}

  /** Returns a definition with the job's id and the action of its next run. */
  static JobDefinition getNextAction(StateView view, Job job) {
    return job.getEarlierRunsCount() > 0 && job.getEarlierRuns(0).hasActionNumber()
        ? getAction(view, job, job.getEarlierRuns(0))
        : JobRuns.getNextDefinition(job);
  }

  /** Returns a definition with each action that a run of {@code job} may have. */
  static Stream<JobDefinition> streamActions(StateView view, Job job) {
    return Stream.concat(
        job.getEarlierRunsList().stream().map(runs -> getAction(view, job, runs)),
        Stream.of(job.getDefinition()));
  }

  private static JobDefinition getAction(StateView view, Job job, DueRuns runs) {
    return runs.hasActionNumber()
        ? requireNonNull(view.get(getName(job, runs.getActionNumber()), ACTION_CODEC))
        : runs.getDefinition();
  }

  /** Stores the actions that exceed the inline limit, and returns {@code job} without them. */
  static Job extractActions(Transaction transaction, Job job) {
    Job.Builder result = job.toBuilder();
    // The repair of a failed job gives all due runs one action, which one write must hold.
    Map<JobDefinition, Long> numbers = new HashMap<>();
    long nextNumber = streamNumbers(job).max().orElse(0) + 1;
    long inlineBytes = 0;
    for (DueRuns.Builder runs : result.getEarlierRunsBuilderList()) {
      JobDefinition definition = runs.getDefinition();
      // An event is small, and determines the due time of the job's timer.
      if (runs.hasActionNumber() || definition.hasEvent()) {
        continue;
      }
      if (inlineBytes + definition.getSerializedSize() <= MAX_INLINE_BYTES) {
        inlineBytes += definition.getSerializedSize();
        continue;
      }
      JobDefinition action = definition.toBuilder().clearSchedule().clearTimezone().build();
      Long number = numbers.get(action);
      if (number == null) {
        number = nextNumber++;
        numbers.put(action, number);
        transaction.put(getName(job, number), ACTION_CODEC, action);
      }
      runs.setActionNumber(number).getDefinitionBuilder().clearAction();
    }
    return result.build();
  }

  /** Deletes the actions that {@code previous} refers to, and {@code job} does not. */
  static void deleteUnusedActions(Transaction transaction, Job previous, Job job) {
    streamNumbers(previous)
        .filter(number -> streamNumbers(job).noneMatch(used -> used == number))
        .forEach(number -> transaction.delete(getName(job, number)));
  }

  private static LongStream streamNumbers(Job job) {
    return job.getEarlierRunsList().stream()
        .filter(DueRuns::hasActionNumber)
        .mapToLong(DueRuns::getActionNumber);
  }

  private static String getName(Job job, long number) {
    return EntryNames.ofJobAction(job.getDefinition().getId(), number);
  }
}
