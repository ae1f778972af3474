package io.orgledger.backup;

import io.orgledger.api.Change;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.history.ClusterCursor;
import io.orgledger.json.ChangeJson;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the change feed as JSON Lines, and beside it a manifest from which the next export
 * continues. A file ends at one causal time for all organizations.
 */
public final class ChangeExporter {
  public static final String MANIFEST_SUFFIX = ".manifest";

  /** Follows the name of a manifest. That file lists the organizations that the exports cover. */
  private static final String ORGS_SUFFIX = ".orgs";

  private static final int PAGE_LIMIT = 200_000;
  private static final int MAX_MANIFEST_BYTES = 64 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final HistoryReader history;
  private final InitialInvoices initialInvoices;
  private final String clusterId;
  private final KeyPartition partition;
  private final Duration stallTimeout;
  private long changeCount;

  /**
   * The content of a manifest.
   *
   * @param completeTime this export and those before it have all changes up to this time
   */
  public record Summary(long changeCount, Instant completeTime, String cursor) {}

  /** {@code stallTimeout} ends an export whose archive does not advance, as in a stopped fleet. */
  public ChangeExporter(
      HistoryReader history,
      StoreReader reader,
      String clusterId,
      KeyPartition partition,
      Duration stallTimeout,
      Consumer<String> problemListener) {
    initialInvoices = new InitialInvoices(reader, problemListener);
    this.history = history;
    this.clusterId = clusterId;
    this.partition = partition;
    this.stallTimeout = stallTimeout;
  }

  /** Exports the changes after those of {@code previousManifest}, up to {@code endTime}. */
  public Summary exportChanges(Path file, @Nullable Path previousManifest, Instant endTime)
      throws IOException, InterruptedException {
    String cursor = previousManifest == null ? null : readCursor(previousManifest);
    Path target = file.toAbsolutePath();
    if (Files.exists(target)) {
      throw new IOException(file + " exists; name a new file");
    }
    Path previousOrgs = Path.of(previousManifest + ORGS_SUFFIX);
    // Release 0.3.0 wrote no such file. Without it, the initial invoices are written again.
    if (previousManifest != null && Files.exists(previousOrgs)) {
      initialInvoices.addCoveredOrgs(Files.readAllBytes(previousOrgs));
    }
    Summary summary;
    try (var output = new PartialFile(Path.of(target + PartialFile.PARTIAL_SUFFIX))) {
      FileChannel channel = output.lockChannel().truncate(0);
      OutputStream stream = Channels.newOutputStream(channel);
      summary = writeChanges(stream, cursor, endTime);
      initialInvoices.writeInvoices(stream, partition, endTime);
      channel.force(/* metaData= */ true);
      output.moveFile(target);
    }
    // Last, so that no later export continues after a file that does not exist.
    Path manifest = Path.of(target + MANIFEST_SUFFIX);
    replaceFile(Path.of(manifest + ORGS_SUFFIX), initialInvoices.encodeCoveredOrgs());
    replaceFile(manifest, formatManifest(summary));
    return summary;
  }

  /** Returns the number of organizations whose initial invoices the export lacks. */
  public long getOmittedCount() {
    return initialInvoices.getOmittedCount();
  }

  private static void replaceFile(Path file, byte[] content) throws IOException {
    try (var output = new PartialFile(Path.of(file + PartialFile.PARTIAL_SUFFIX))) {
      FileChannel channel = output.lockChannel().truncate(0);
      Channels.newOutputStream(channel).write(content);
      channel.force(/* metaData= */ true);
      output.moveFile(file, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private Summary writeChanges(OutputStream output, @Nullable String cursor, Instant endTime)
      throws IOException, InterruptedException {
    long progressNanos = System.nanoTime();
    String previousCursor = cursor;
    CompletableFuture<FeedPage> read = readPage(cursor, endTime);
    while (true) {
      FeedPage page = read.join();
      if (!page.nextCursor().equals(previousCursor)) {
        progressNanos = System.nanoTime();
        previousCursor = page.nextCursor();
      }
      if (page.hasMore()) {
        read = readPage(page.nextCursor(), endTime);
      }
      writePage(output, page);
      if (page.hasMore()) {
        continue;
      }
      if (!page.completeTime().isBefore(endTime)
          || System.nanoTime() - progressNanos > stallTimeout.toNanos()) {
        return new Summary(changeCount, page.completeTime(), page.nextCursor());
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
      read = readPage(page.nextCursor(), endTime);
    }
  }

  private CompletableFuture<FeedPage> readPage(@Nullable String cursor, Instant endTime) {
    return history.readFeed(new FeedRequest(cursor, PAGE_LIMIT, endTime, partition));
  }

  private void writePage(OutputStream output, FeedPage page) throws IOException {
    List<byte[]> segments = new ArrayList<>();
    var json = new JsonWriter(segments::add);
    for (Change change : page.changes()) {
      initialInvoices.addChange(change);
      ChangeJson.TABULAR.putChange(json.beginObject(), change);
      json.endObject().endLine();
      for (byte[] segment : segments) {
        output.write(segment);
      }
      segments.clear();
    }
    output.write(json.toByteArray());
    changeCount += page.changes().size();
  }

  private byte[] formatManifest(Summary summary) {
    return new JsonWriter()
        .beginObject()
        .putText("format", "changes")
        .putText("cluster_id", clusterId)
        .putText("partition", formatPartition())
        .putNumber("change_count", summary.changeCount)
        .putText("complete_until", summary.completeTime.toString())
        .putText("cursor", summary.cursor)
        .endObject()
        .endLine()
        .toByteArray();
  }

  private String formatPartition() {
    return partition.number() + "/" + partition.count();
  }

  private String readCursor(Path manifest) throws IOException {
    String problem = manifest + " is not the FILE" + MANIFEST_SUFFIX + " of an export of changes";
    if (Files.size(manifest) > MAX_MANIFEST_BYTES) {
      throw new IOException(problem);
    }
    try {
      JsonFields fields = JsonFields.parseObject(Files.readAllBytes(manifest));
      String actual = fields.getText("partition");
      if (!actual.equals(formatPartition())) {
        throw new IOException(
            manifest + " is for partition " + actual + ", expected " + formatPartition());
      }
      // The feed decides whether it continues the history of that cluster.
      return ClusterCursor.addClusterId(fields.getText("cursor"), fields.getText("cluster_id"));
    } catch (RejectedException e) {
      throw new IOException(problem + ": " + e.getMessage(), e);
    }
  }
}
