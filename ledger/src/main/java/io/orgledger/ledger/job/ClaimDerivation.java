package io.orgledger.ledger.job;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.InvoiceStore;
import io.orgledger.ledger.job.PendingRuns.Run;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.RunClaim;
import io.orgledger.ledger.proto.RunPosition;
import io.orgledger.ledger.proto.ScheduleRecord;
import io.orgledger.ledger.storage.EntryNames;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the claims of a job that has none stored, from the ids and period ids of its invoices:
 * those that are older than the job, imported, or created below feature level 3.
 */
final class ClaimDerivation {
  private final Transaction transaction;
  private final Job job;
  private final String jobId;
  private final RunResolver resolver;

  /** Whether later edits will move the claims, which then need all their former positions. */
  private final boolean isStored;

  /** By invoice number: the periods that the invoice has reserved, and the time in its id. */
  private final Map<Long, List<Instant>> periodTimes = new TreeMap<>();

  private final Map<Long, Instant> idTimes = new HashMap<>();

  ClaimDerivation(Transaction transaction, Job job, boolean isStored) {
    this.isStored = isStored;
    this.transaction = transaction;
    this.job = job;
    jobId = job.getDefinition().getId();
    resolver = new RunResolver(job, transaction.getTime());
  }

  List<RunClaim> deriveClaims() {
    for (Entry entry : scanIndex(EntryNames::ofPeriodId)) {
      parseTime(entry.name().substring(EntryNames.ofPeriodId("").length()))
          .ifPresent(time -> getPeriodTimes(Codec.LONG.decode(entry.value())).add(time));
    }
    for (Entry entry : scanIndex(EntryNames::ofInvoiceId)) {
      if (parseTime(entry.name().substring(EntryNames.ofInvoiceId("").length())).isPresent()) {
        getPeriodTimes(Codec.LONG.decode(entry.value()));
      }
    }
    List<RunClaim> claims =
        List.copyOf(periodTimes.keySet()).stream()
            .flatMap(number -> findClaim(number).stream())
            .filter(claim -> !RunClaims.isExpired(claim, job))
            .toList();
    return RunClaims.assignRuns(
        claims, List.of(this::findRunOfPeriod, this::findRunOfId, this::findFormerRun));
  }

  /** Returns the index entries whose ids have the job's id and a time that may be pending. */
  private List<Entry> scanIndex(UnaryOperator<String> toName) {
    String firstTime = "0";
    if (job.hasLastRunAtMillis()) {
      long millis = Math.min(job.getLastRunAtMillis(), JobPeriods.getLastPeriodMillis(job));
      // Without its "Z", the text precedes that of each fraction of the same second.
      firstTime =
          Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString().replace("Z", "");
    }
    // The colon follows the digits.
    return transaction.scan(
        new NameRange(toName.apply(jobId + "-" + firstTime), toName.apply(jobId + "-:")),
        Integer.MAX_VALUE);
  }

  private Optional<RunClaim> findClaim(long number) {
    if (transaction.getLong(EntryNames.ofMatchedRunCount(number)) != 0) {
      return Optional.empty();
    }
    Invoice invoice = requireNonNull(InvoiceStore.findInvoice(transaction, number));
    List<Instant> periods = getPeriodTimes(number);
    parseTime(InvoicePeriods.getPeriodId(invoice)).ifPresent(time -> periods.add(0, time));
    if (periods.isEmpty()) {
      return Optional.empty();
    }
    Instant idTime = parseTime(invoice.getId()).orElse(null);
    List<RunPosition> positions = new ArrayList<>();
    // Searching the former schedules takes most of a derivation's time.
    if (isStored
        || periods.stream().allMatch(time -> resolver.getRuns().findByPeriod(time).isEmpty())) {
      periods.stream().distinct().forEach(time -> positions.addAll(listPositions(time, idTime)));
      // The invoice of a past period may be the job's own.
      if (idTime != null && periods.get(0).toEpochMilli() > JobPeriods.getLastPeriodMillis(job)) {
        positions.addAll(listHistoryPositions(idTime));
      }
    }
    if (idTime != null) {
      idTimes.put(number, idTime);
      positions.add(RunClaims.createFixedPosition(idTime));
    }
    return Optional.of(RunClaims.createClaim(number, periods.get(0), positions));
  }

  private Stream<Run> findRunOfPeriod(RunClaim claim) {
    return getPeriodTimes(claim.getInvoiceNumber()).stream()
        .flatMap(time -> resolver.getRuns().findByPeriod(time).stream());
  }

  private Stream<Run> findRunOfId(RunClaim claim) {
    return Stream.ofNullable(idTimes.get(claim.getInvoiceNumber()))
        .flatMap(time -> resolver.getRuns().findByTime(time).stream());
  }

  /** Earliest first, since the first run that passes the period ends its former positions. */
  private Stream<Run> findFormerRun(RunClaim claim) {
    return getPeriodTimes(claim.getInvoiceNumber()).stream()
        .flatMap(time -> resolver.streamFormerRuns(time, claim.getPositionsList()))
        .sorted(Comparator.comparing(Run::time));
  }

  /**
   * Returns the former positions of an invoice's period, newest first. The invoice was created in a
   * schedule that has {@code idTime}, and had no run in older ones. So the positions that precede
   * the newest such schedule are uncertain. Those that precede the oldest one match only a run at
   * the same time, as in release 0.2.0.
   */
  private List<RunPosition> listPositions(Instant periodTime, @Nullable Instant idTime) {
    List<FormerSchedule> schedules = job.getFormerSchedulesList();
    List<Boolean> hasIdTime =
        Stream.concat(
                Stream.of(job.getDefinition()),
                schedules.stream().map(FormerSchedule::getDefinition))
            .map(schedule -> idTime != null && new JobSchedule(schedule).isRun(idTime))
            .toList();
    List<RunPosition> positions = new ArrayList<>();
    for (int index = 0; index < schedules.size(); index++) {
      boolean mayPrecedeInvoice = hasIdTime.subList(0, index + 1).contains(true);
      boolean mayFollowInvoice = hasIdTime.lastIndexOf(true) > index;
      RunPosition position =
          resolver.findFormerPosition(schedules.get(index), periodTime).orElse(null);
      if (position != null && !mayPrecedeInvoice) {
        positions.add(position);
      } else if (position != null) {
        Instant time = Instant.ofEpochMilli(position.getRunMillis());
        positions.add(
            RunClaims.markUncertain(
                mayFollowInvoice ? position : RunClaims.createFixedPosition(time)));
      }
    }
    return positions;
  }

  /**
   * Returns the runs that the invoice may have had in schedules without a stored period mapping:
   * those of the job's history, and the former times of a one-time run.
   */
  private List<RunPosition> listHistoryPositions(Instant idTime) {
    List<JobDefinition> schedules =
        job.getScheduleHistoryList().stream().map(ScheduleRecord::getSchedule).toList();
    List<RunPosition> positions = new ArrayList<>();
    for (int index = 0; index < schedules.size(); index++) {
      if (new JobSchedule(schedules.get(index)).isRun(idTime)) {
        RunPosition original = RunClaims.createPosition(schedules.get(index), idTime);
        for (JobDefinition later : schedules.subList(0, index + 1)) {
          Instant time = new RunCorrespondence(later, transaction.getTime()).mapTime(original);
          if (new JobSchedule(later).isRun(time)) {
            positions.add(RunClaims.createPosition(later, time));
          }
        }
      }
    }
    job.getRunMovesList().stream()
        .filter(move -> move.getFormerMillis() == idTime.toEpochMilli())
        .map(move -> RunClaims.createFixedPosition(Instant.ofEpochMilli(move.getCurrentMillis())))
        .forEach(positions::add);
    return positions.stream().distinct().map(RunClaims::markUncertain).toList();
  }

  private List<Instant> getPeriodTimes(long number) {
    return periodTimes.computeIfAbsent(number, unused -> new ArrayList<>());
  }

  private Optional<Instant> parseTime(String id) {
    return JobInvoiceId.parseId(id)
        .filter(parsed -> parsed.jobId().equals(jobId) && !parsed.hasPeriodSuffix())
        .map(JobInvoiceId::time);
  }
}
