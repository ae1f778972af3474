package io.orgledger.testkit.check;

import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalJob;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks the schedule and the effects of the job that a key may have. */
final class JobCheck {
  private static final long MINUTE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private JobCheck() {}

  /** Runs that were due before {@code settledMillis} must have happened. */
  static void checkKey(
      Header header, KeyRecords records, long settledMillis, List<WebhookDelivery> deliveries) {
    for (RecordedWrite write : records.getWrites(Kind.JOB)) {
      FinalState state = records.getLastState();
      if (state.hasJob() && write.isRefused()) {
        records.addViolation(Property.REFUSALS, "a job exists after %s", write.getRequest());
      } else if (state.hasJob()) {
        records.addChecked(Property.JOBS, 1);
        checkSchedule(records, write, settledMillis);
        checkEffects(header, records, write, deliveries);
      } else if (write.acknowledgement != null) {
        records.addViolation(Property.DURABILITY, "the store lacks %s", write.acknowledgement);
      } else if (!deliveries.isEmpty()) {
        records.addViolation(Property.JOBS, "a job that is not saved sent a webhook");
      }
    }
  }

  private static void checkSchedule(KeyRecords records, RecordedWrite write, long settledMillis) {
    FinalJob job = records.getLastState().getJob();
    long nextRunMillis = job.getNextRunMillis();
    if (nextRunMillis != 0 && nextRunMillis < settledMillis) {
      records.addViolation(
          Property.JOBS, "the run due at %s did not happen", Instant.ofEpochMilli(nextRunMillis));
    }
    long expectedCount = nextRunMillis == 0 ? 1 : 0;
    if (job.getIsEveryMinute()) {
      Attempt saved = write.acknowledgement;
      expectedCount =
          saved == null ? job.getRunCount() : (nextRunMillis - saved.getResult()) / MINUTE_MILLIS;
    }
    if (job.getRunCount() != expectedCount) {
      records.addViolation(
          Property.JOBS, "run_count=%d, expected %d", job.getRunCount(), expectedCount);
    }
  }

  private static void checkEffects(
      Header header, KeyRecords records, RecordedWrite write, List<WebhookDelivery> deliveries) {
    FinalState state = records.getLastState();
    long runCount = state.getJob().getRunCount();
    long quantity = write.getRequest().getAmount();
    if (state.getJobMeterTotal() != runCount * quantity) {
      records.addViolation(
          Property.JOBS,
          "%d runs of quantity=%d have total=%d",
          runCount,
          quantity,
          state.getJobMeterTotal());
    }
    RunNames names = new RunNames(header.getMeter());
    long invoiceCount =
        state.getInvoicesList().stream()
            .map(FinalInvoice::getId)
            .filter(names::isJobInvoice)
            .count();
    if (invoiceCount != (state.getJob().getCreatesInvoice() ? runCount : 0)) {
      records.addViolation(Property.JOBS, "%d runs created %d invoices", runCount, invoiceCount);
    }
    long idCount = deliveries.stream().map(WebhookDelivery::getWebhookId).distinct().count();
    // The latest run of a recurring job can be after the wait for webhooks, and a given cluster
    // can fire it again after the final read.
    long tolerance = state.getJob().getIsEveryMinute() && !header.getIsQuiescent() ? 1 : 0;
    if (state.getJob().getSendsWebhook()
        && (idCount < runCount - tolerance || (idCount > runCount && tolerance == 0))) {
      records.addViolation(Property.JOBS, "%d runs sent %d webhook ids", runCount, idCount);
    }
  }
}
