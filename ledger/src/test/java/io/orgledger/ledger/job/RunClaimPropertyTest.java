package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random edits with a model that uses no product code. In the model a run is a local date
 * and the index of its time of day, whatever the schedule, and a claim is one such run. The job
 * must issue an invoice for exactly the runs without a claim.
 */
@Tag("slow")
class RunClaimPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("claims.seedCount", 300);
  private static final List<String> ZONES =
      List.of("UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata");

  /** No run of these corresponds to a run of the model. */
  private static final List<String> DISJOINT_EXPRESSIONS =
      List.of("0 9 25 * *", "20 3,5,21,22 1-3 * *", "0 0 29 2 *");

  /** Runs of these can correspond to runs of the model, or have their times. */
  private static final List<String> OVERLAPPING_EXPRESSIONS =
      List.of("0 * * * *", "*/30 * * * *", "0 5 * * *", "0 3,15 1 * *", "0 8-16 1,2 * *");

  private record ModelRun(LocalDate date, int index) {}

  private record DueRun(ModelRun run, Instant time) {}

  /** {@code upgradeStep} is the first step at feature level 3. */
  @ParameterizedTest
  @ValueSource(ints = {0, 15, Integer.MAX_VALUE})
  void replacesExactlyTheRunOfEachClaim(int upgradeStep) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var scenario = new Scenario(seed);
      for (int step = 0; step < 40; step++) {
        scenario.state.featureLevel = step < upgradeStep ? 2 : 3;
        scenario.runStep();
      }
      for (int count = 0; count < 4; count++) {
        scenario.advanceMonth();
      }
      scenario.fireDueRuns();
      assertThat(scenario.claimedRuns).as(scenario.describe()).isEmpty();
      assertThat(scenario.state.collectInvoices()).as(scenario.describe()).doesNotHaveDuplicates();
    }
  }

  /** All steps happen on the 15th, and the model's runs on the first days of a month. */
  private static final class Scenario {
    final SplittableRandom random;
    final List<String> steps = new ArrayList<>();
    final Set<ModelRun> claimedRuns = new HashSet<>();
    final Deque<DueRun> dueRuns = new ArrayDeque<>();
    final int dayCount;
    final int timeCount;
    final JobState state;
    YearMonth month;
    List<Integer> hours;
    String zone;

    Scenario(int seed) {
      steps.add("seed " + seed);
      random = new SplittableRandom(seed);
      dayCount = random.nextInt(1, 4);
      timeCount = random.nextInt(1, 4);
      month = YearMonth.of(2027, random.nextInt(1, 13));
      state = new JobState(getStepTime());
      state.featureLevel = 2;
      selectSchedule();
      putModelSchedule();
    }

    void runStep() {
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> claimRun();
        case 3 -> advanceMonth();
        case 4 -> fireDueRuns();
        case 5 -> {
          // A cancellation followed by another cron would drop the due runs.
          fireDueRuns();
          steps.add("cancel");
          state.cancelJob();
          selectSchedule();
          putModelSchedule();
        }
        case 6 -> {
          putOtherSchedules(DISJOINT_EXPRESSIONS);
          selectSchedule();
          putModelSchedule();
        }
        case 7 -> {
          putOtherSchedules(OVERLAPPING_EXPRESSIONS);
          putModelSchedule();
        }
        default -> {
          selectSchedule();
          putModelSchedule();
        }
      }
    }

    void claimRun() {
      var run =
          new ModelRun(
              month.plusMonths(random.nextInt(1, 4)).atDay(1 + random.nextInt(dayCount)),
              random.nextInt(timeCount));
      Instant time = getTime(run);
      // With several times of day, an old and a new schedule can have one time for two runs.
      if (timeCount == 1 && !dueRuns.isEmpty() && random.nextBoolean()) {
        run = dueRuns.getLast().run();
        time = dueRuns.getLast().time();
      }
      String id = "j-" + time;
      steps.add("claim " + id);
      if (claimedRuns.contains(run)) {
        assertThatThrownBy(() -> state.createInvoice(id, 2), describe())
            .hasMessageContaining("already");
      } else if (state.listInvoices().stream().noneMatch(invoice -> invoice.getId().equals(id))) {
        state.createInvoice(id, 2);
        claimedRuns.add(run);
      }
    }

    void advanceMonth() {
      month = month.plusMonths(1);
      steps.add("advance to " + month);
      state.time = getStepTime();
      for (int day = 1; day <= dayCount; day++) {
        for (int index = 0; index < timeCount; index++) {
          var run = new ModelRun(month.atDay(day), index);
          dueRuns.add(new DueRun(run, getTime(run)));
        }
      }
    }

    void fireDueRuns() {
      steps.add("fire");
      while (state.getJob().getNextRunAtMillis() <= state.time.toEpochMilli()) {
        Instant time = Instant.ofEpochMilli(state.getJob().getNextRunAtMillis());
        int previousCount = state.countInvoices();
        state.fireUntil(state.getJob().getRunCount() + 1);
        int issuedCount = state.countInvoices() - previousCount;
        // The other schedules can leave a run near the time of their edit.
        boolean isClaimed = false;
        if (time.atOffset(ZoneOffset.UTC).getDayOfMonth() <= dayCount) {
          DueRun expected = dueRuns.remove();
          assertThat(time).as(describe()).isEqualTo(expected.time());
          isClaimed = claimedRuns.remove(expected.run());
        }
        assertThat(issuedCount)
            .as("invoices at %s after %s", time, describe())
            .isEqualTo(isClaimed ? 0 : 1);
      }
      assertThat(dueRuns).as(describe()).isEmpty();
    }

    void selectSchedule() {
      hours = random.ints(8, 17).distinct().limit(timeCount).sorted().boxed().toList();
      zone = selectItem(ZONES);
    }

    void putModelSchedule() {
      String hourField = hours.stream().map(String::valueOf).collect(Collectors.joining(","));
      putJob("0 %s 1-%d * *".formatted(hourField, dayCount), zone);
    }

    /** Below level 3 claims are derived from periods, which these schedules can exchange. */
    void putOtherSchedules(List<String> expressions) {
      if (state.featureLevel < 3) {
        return;
      }
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        if (random.nextInt(4) == 0) {
          steps.add("run_at");
          state.putOneTimeJob(state.time.plusSeconds(86_400L * random.nextInt(1, 9)));
        } else {
          putJob(selectItem(expressions), selectItem(ZONES));
        }
      }
    }

    void putJob(String cron, String timezone) {
      steps.add(cron + "@" + timezone);
      state.putJob(cron, timezone, 1);
    }

    Instant getTime(ModelRun run) {
      return run.date().atTime(hours.get(run.index()), 0).atZone(ZoneId.of(zone)).toInstant();
    }

    Instant getStepTime() {
      return month.atDay(15).atTime(12, 7).toInstant(ZoneOffset.UTC);
    }

    String selectItem(List<String> items) {
      return items.get(random.nextInt(items.size()));
    }

    String describe() {
      return String.join("; ", steps);
    }
  }
}
