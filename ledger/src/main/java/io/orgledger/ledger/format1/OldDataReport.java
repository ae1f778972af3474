package io.orgledger.ledger.format1;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.Timer;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds the data of earlier releases whose meaning only an operator knows. */
public final class OldDataReport implements KeyVisitor {
  private static final Pattern HISTORY_NAME = Pattern.compile("q[0-9a-f]{2}.+[789][0-9a-f]{7}");

  private final Consumer<String> onWarning;

  public OldDataReport(Consumer<String> onWarning) {
    this.onWarning = onWarning;
  }

  @Override
  public void onEntry(Entry entry) {
    String name = entry.name();
    if (name.startsWith(NAMESPACE.qualifyName(EntryNames.JOB_PREFIX))) {
      checkJob(Codecs.JOB.decode(entry.value()));
    } else if (HISTORY_NAME.matcher(name).matches()
        || (name.startsWith(EntryNames.APPLICATION_PREFIX) && resemblesLedgerEntry(entry))) {
      onWarning.accept(
          "the application's entry "
              + name
              + " resembles one of the ledger: if it was deleted on 0ae465f, it has reappeared");
    }
  }

  @Override
  public void onStart(long round, long version, boolean paused, long requestFloorMillis) {}

  @Override
  public void onTimer(Timer timer) {}

  @Override
  public void onOutboxEntry(OutboxEntry entry) {}

  @Override
  public void onRequest(SavedRequest request) {}

  private void checkJob(Job job) {
    var invoice = job.getDefinition().getInvoice();
    if (job.getStatus() == WorkStatus.WORK_STATUS_SCHEDULED
        && invoice.getUnitPricesCount() > 0
        && !invoice.hasUsageBeforeMillis()) {
      onWarning.accept(
          "job "
              + job.getDefinition().getId()
              + " has unit_prices without usage_before_millis, and bills no usage: put it again with that field set to 0");
    }
  }

  private static boolean resemblesLedgerEntry(Entry entry) {
    try {
      ApplicationEntry parsed = ApplicationEntry.parseFrom(entry.value());
      return !parsed.getValueJson().isEmpty()
          && parsed.getVersion() != 0
          && parsed.getUnknownFields().asMap().isEmpty();
    } catch (InvalidProtocolBufferException otherValue) {
      return false;
    }
  }
}
