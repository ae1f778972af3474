package io.orgledger.ledger;

import io.orgledger.api.Entry;
import io.orgledger.api.KeyVisitor;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;

/** Receives what an organization's entries hold, so that no caller depends on their layout. */
public abstract class LedgerVisitor {
  /** Visits an entry of {@link KeyVisitor#onEntry}. Returns false if it is not the ledger's. */
  public final boolean visitEntry(Entry entry) {
    String name = LedgerOperations.NAMESPACE.findLocalName(entry.name());
    if (name != null) {
      visitLocalEntry(name, entry.value());
    }
    return name != null;
  }

  protected abstract void onMeter(String meter, MeterUsage usage);

  protected abstract void onInvoice(Invoice invoice);

  protected abstract void onJob(String id);

  /** Receives the name of an entry of the HTTP API's transactions. */
  protected abstract void onJsonEntry(String name);

  /** Receives the stored name of a meter or invoice whose value is malformed. */
  protected abstract void onUndecodableEntry(String name);

  private void visitLocalEntry(String name, byte[] value) {
    try {
      if (name.startsWith(EntryNames.METER_PREFIX)) {
        onMeter(name.substring(EntryNames.METER_PREFIX.length()), Usage.decodeMeter(value));
      } else if (name.startsWith(EntryNames.INVOICE_PREFIX)) {
        onInvoice(Invoices.decodeStatus(Codecs.INVOICE.decode(value)));
      } else if (name.startsWith(EntryNames.JOB_PREFIX)) {
        onJob(name.substring(EntryNames.JOB_PREFIX.length()));
      } else if (name.startsWith(EntryNames.APPLICATION_PREFIX)) {
        onJsonEntry(name.substring(EntryNames.APPLICATION_PREFIX.length()));
      }
    } catch (IllegalArgumentException e) {
      onUndecodableEntry(name);
    }
  }
}
