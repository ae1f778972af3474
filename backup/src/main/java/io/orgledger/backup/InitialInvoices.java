package io.orgledger.backup;

import io.orgledger.api.Change;
import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.NameRange;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.history.FeedCursor;
import io.orgledger.json.ChangeJson;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.value.Rejections;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Completes a change export with the invoices of the organizations whose first write no export has
 * had: imported ones, and those from before the retained history. It writes them once, at version
 * 0, so that every change of an invoice takes precedence.
 */
final class InitialInvoices {
  private static final int LISTING_LIMIT = 2000;

  /** Bounds the memory, since a page of invoices can have megabytes. */
  private static final int READ_BATCH_SIZE = 64;

  private static final PageRequest FIRST_PAGE = PageRequest.newBuilder().setLimit(1000).build();

  /** Rejects an organization without entries, which an import can still create. */
  private static final Query<PageRequest, Page> LIST_INVOICES =
      Query.of(
          "invoice.list_initial",
          1,
          Codecs.PAGE_REQUEST,
          Codecs.PAGE,
          (view, request) -> {
            Supplier<Boolean> isEmpty = () -> view.scan(NameRange.ALL, 1).isEmpty();
            if (isEmpty.get() && view.callInNamespace(LedgerOperations.NAMESPACE, isEmpty)) {
              throw new RejectedException(Rejections.NOT_FOUND, "the organization has no entry");
            }
            return Invoices.LIST.execute(view, request);
          });

  private final StoreReader reader;
  private final Consumer<String> problemListener;

  /** The hashes of the organizations that need no initial invoices. */
  private LongStream.Builder coveredHashes = LongStream.builder();

  /** The organizations whose changes since version 1 are all rejections. */
  private final Map<String, Long> rejectionCountsByOrg = new HashMap<>();

  private long omittedCount;

  InitialInvoices(StoreReader reader, Consumer<String> problemListener) {
    this.reader = reader;
    this.problemListener = problemListener;
  }

  /** Takes the result of {@link #encodeCoveredOrgs} in the previous export. */
  void addCoveredOrgs(byte[] encoded) {
    for (var hashes = ByteBuffer.wrap(encoded).asLongBuffer(); hashes.hasRemaining(); ) {
      coveredHashes.add(hashes.get());
    }
  }

  /**
   * An import can follow rejections, but no applied write. An erasure removes all earlier state.
   */
  void addChange(Change change) {
    String org = change.getKey();
    boolean followsRejections =
        change.getVersion() == rejectionCountsByOrg.getOrDefault(org, 0L) + 1;
    if (followsRejections && change.findRejectionCode() != null) {
      rejectionCountsByOrg.put(org, change.getVersion());
    } else if (followsRejections || change.isErasure()) {
      rejectionCountsByOrg.remove(org);
      coveredHashes.add(Text.computeHash(org));
    }
  }

  /** Call it after the last change. {@code partition} is the feed's, which no listing selects. */
  void writeInvoices(OutputStream output, KeyPartition partition, Instant time) throws IOException {
    long[] hashes = listCoveredHashes();
    FeedCursor feed = FeedCursor.ofOldest(partition.number() - 1, partition.count());
    String cursor = null;
    do {
      KeyPage listing = reader.listKeys(cursor, LISTING_LIMIT).join();
      List<String> orgs =
          listing.keys().stream()
              .filter(feed::containsKey)
              .filter(org -> Arrays.binarySearch(hashes, Text.computeHash(org)) < 0)
              .toList();
      for (int start = 0; start < orgs.size(); start += READ_BATCH_SIZE) {
        List<String> batch = orgs.subList(start, Math.min(orgs.size(), start + READ_BATCH_SIZE));
        List<CompletableFuture<QueryResult<Page>>> reads =
            batch.stream().map(org -> reader.query(org, LIST_INVOICES, FIRST_PAGE)).toList();
        for (int index = 0; index < batch.size(); index++) {
          writeOrganization(output, batch.get(index), reads.get(index), time);
        }
      }
      cursor = listing.nextCursor();
    } while (cursor != null);
  }

  /** Returns the number of organizations that could not be read. The next export tries again. */
  long getOmittedCount() {
    return omittedCount;
  }

  byte[] encodeCoveredOrgs() {
    long[] hashes = listCoveredHashes();
    ByteBuffer encoded = ByteBuffer.allocate(Long.BYTES * hashes.length);
    encoded.asLongBuffer().put(hashes);
    return encoded.array();
  }

  private long[] listCoveredHashes() {
    long[] hashes = coveredHashes.build().sorted().toArray();
    coveredHashes = LongStream.builder();
    Arrays.stream(hashes).forEach(coveredHashes);
    return hashes;
  }

  private void writeOrganization(
      OutputStream output, String org, CompletableFuture<QueryResult<Page>> firstRead, Instant time)
      throws IOException {
    try {
      QueryResult<Page> result = firstRead.join();
      while (result.status() == QueryResult.Status.OK) {
        Page page = result.requireValue();
        if (page.getInvoicesCount() > 0) {
          var json = new JsonWriter();
          ChangeJson.TABULAR.putInitialInvoices(
              json.beginObject(), org, time, page.getInvoicesList());
          output.write(json.endObject().endLine().toByteArray());
        }
        if (page.getNextCursor().isEmpty()) {
          coveredHashes.add(Text.computeHash(org));
          return;
        }
        PageRequest request = FIRST_PAGE.toBuilder().setCursor(page.getNextCursor()).build();
        result = reader.query(org, LIST_INVOICES, request).join();
      }
      if (!result.errorCode().equals(Rejections.NOT_FOUND)) {
        reportOmission(org, result.errorMessage());
      }
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof OrgledgerException failure) || !failure.isLimitedToKey()) {
        throw e;
      }
      reportOmission(org, failure.toString());
    }
  }

  private void reportOmission(String org, String reason) {
    omittedCount++;
    problemListener.accept(
        "the invoices of organization %s are left out: %s".formatted(org, reason));
  }
}
