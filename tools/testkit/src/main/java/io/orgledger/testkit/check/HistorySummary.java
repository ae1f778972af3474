package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.StablePeriod;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What a first pass over a history finds: everything except its attempts and final reads. */
final class HistorySummary {
  final Source source;
  final List<WebhookDelivery> deliveries = new ArrayList<>();
  final List<StablePeriod> stablePeriods = new ArrayList<>();
  final List<String> processFailures = new ArrayList<>();

  /** The default instance in a payment provider's file. */
  Header header = Header.getDefaultInstance();

  long attemptCount;

  long settledMicros;

  /** The records of a history, which can be read several times. */
  interface Source {
    void readRecords(Consumer<HistoryRecord> consumer) throws IOException;
  }

  HistorySummary(Source source) throws IOException {
    this.source = source;
    source.readRecords(this::addRecord);
  }

  boolean isComplete() {
    return settledMicros != 0 || (attemptCount == 0 && !isRecorder());
  }

  boolean isRecorder() {
    return header.getPartitionCount() > 0;
  }

  private void addRecord(HistoryRecord record) {
    switch (record.getTypeCase()) {
      case ATTEMPT -> attemptCount++;
      case HEADER -> header = record.getHeader();
      case WEBHOOK -> deliveries.add(record.getWebhook());
      case STABLE_PERIOD -> stablePeriods.add(record.getStablePeriod());
      case SETTLED_MICROS -> settledMicros = record.getSettledMicros();
      case PROCESS_FAILURE -> processFailures.add(record.getProcessFailure());
      case FINAL_STATE, TYPE_NOT_SET -> {}
    }
  }
}
