package io.orgledger.testkit.check;

import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.StablePeriod;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What a first pass over a history file finds: everything except its attempts and final reads. */
final class HistorySummary {
  final Path file;
  final List<WebhookDelivery> deliveries = new ArrayList<>();
  final List<StablePeriod> stablePeriods = new ArrayList<>();
  final List<String> processFailures = new ArrayList<>();

  /** The default instance in a payment provider's file. */
  Header header = Header.getDefaultInstance();

  long attemptCount;

  long settledMicros;

  HistorySummary(Path file) throws IOException {
    this.file = file;
    HistoryReader.readRecords(file, this::addRecord);
    if ((attemptCount > 0 || isRecorder()) && settledMicros == 0) {
      throw new IOException(file + " is incomplete: its recorder did not finish");
    }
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
