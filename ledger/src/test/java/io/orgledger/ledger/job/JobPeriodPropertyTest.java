package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Random changes of zone around transitions, while runs are late or failed. Each local time of the
 * schedule must have one run, whatever the edits were, so a restore can repeat them at any time.
 */
class JobPeriodPropertyTest {
  private static final List<String> ZONES =
      List.of(
          "UTC",
          "Europe/London",
          "Europe/Berlin",
          "Africa/Lagos",
          "America/Los_Angeles",
          "America/Phoenix",
          "America/Havana",
          "America/Santiago",
          "Asia/Kathmandu",
          "Australia/Lord_Howe",
          "Pacific/Kiritimati",
          "Pacific/Honolulu",
          "Pacific/Pago_Pago");
  private static final List<String> EXPRESSIONS =
      List.of(
          "0 0 * * *",
          "0 1 * * *",
          "0 2 * * 0",
          "30 2 * * *",
          "30 1 * * 0",
          "0 1,9,17 * * *",
          "0 9-17 * * *",
          "*/20 9-10 * * *");

  @Test
  void runsEachLocalTimeOnceAndInOrder() {
    for (int seed = 0; seed < 1_000; seed++) {
      checkSeed(seed);
    }
  }

  private static void checkSeed(int seed) {
    var random = new SplittableRandom(seed);
    JobDefinition first =
        JobDefinition.newBuilder()
            .setCron(selectItem(EXPRESSIONS, random))
            .setTimezone(selectItem(ZONES, random))
            .build();
    CronSchedule cron = new JobSchedule(first).getCron();
    String date =
        selectItem(List.of("03-11", "03-25", "04-01", "09-02", "09-30", "10-28", "11-04"), random);
    Instant now = Instant.parse("2027-" + date + "T00:00:00Z");
    Job.Builder job =
        JobRuns.setDefinitionRun(Job.newBuilder().setDefinition(first), cron.findNextRun(now));
    LocalDateTime expectedTime = cron.getMatchedTime(cron.findNextRun(now).orElseThrow());
    Instant lastPeriodTime = Instant.MIN;
    for (int step = 0; step <= 12; step++) {
      now = now.plus(step == 12 ? Duration.ofDays(3) : Duration.ofMinutes(random.nextInt(1_200)));
      boolean paused = step < 12 && random.nextInt(3) == 0;
      while (!paused && job.getNextRunAtMillis() <= now.toEpochMilli()) {
        assertThat(job.getNextRunAtMillis())
            .as("seed %d", seed)
            .isGreaterThan(job.getLastRunAtMillis());
        Instant periodTime = JobPeriods.getNextPeriodTime(job);
        assertThat(periodTime).as("period with seed %d", seed).isAfter(lastPeriodTime);
        lastPeriodTime = periodTime;
        assertThat(periodTime)
            .as("period with seed %d", seed)
            .isEqualTo(cron.toFirstInstant(expectedTime));
        JobRuns.completeRun(job);
        expectedTime = cron.getPattern().findNextMatch(expectedTime).orElseThrow();
      }
      if (step < 12 && random.nextBoolean()) {
        JobDefinition edited = first.toBuilder().setTimezone(selectItem(ZONES, random)).build();
        boolean failed = job.getNextRunAtMillis() <= now.toEpochMilli() && random.nextBoolean();
        job = new JobEdit(job.build(), edited, now).apply(failed);
      }
    }
    assertThat(
            new JobSchedule(job.getDefinition())
                .getCron()
                .getMatchedTime(Instant.ofEpochMilli(job.getNextRunAtMillis())))
        .as("local time of the next run with seed %d", seed)
        .isEqualTo(expectedTime);
  }

  private static String selectItem(List<String> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }
}
