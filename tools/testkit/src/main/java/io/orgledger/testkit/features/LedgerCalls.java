package io.orgledger.testkit.features;

import java.io.IOException;
import java.util.List;

/** Blocking calls through one interface. Each returns a size, by which its answer is verified. */
interface LedgerCalls {
  int PAGE_LIMIT = 1_000;

  /** Returns the number of meters. */
  int readUsage(String org) throws IOException, InterruptedException;

  /** Returns the length of the value's JSON text. */
  int readEntry(String org, String name) throws IOException, InterruptedException;

  /** Reads all pages, and returns the number of entries. */
  int listEntries(String org) throws IOException, InterruptedException;

  /** Reads all pages, and returns the number of invoices. */
  int listInvoices(String org) throws IOException, InterruptedException;

  /** Creates an invoice with that many lines, and returns the number of lines in the answer. */
  int createInvoice(String org, int lineCount) throws IOException, InterruptedException;

  /** Writes the entries if they all exist, and returns the number of results. */
  int replaceEntries(String org, List<String> names, String valueJson)
      throws IOException, InterruptedException;
}
