package io.orgledger.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.DeadlineStore;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.PacedStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "fsck",
    description = {
      "Verify every head, page and log, and report missing, corrupt and unreferenced objects.",
      "Safe while replicas run. Exits with 1 if anything is damaged; garbage is not damage."
    },
    footer = {"", "Example:", "  orgledger fsck --store s3://ledger/production --collect"})
final class FsckCommand implements Callable<Integer> {
  private static final int MAX_PARALLELISM = 1024;
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Each key may read a head or records of 512 KiB without a reservation, and copies them. */
  private static final long HEAP_BYTES_PER_KEY = 2 << 20;

  @Mixin StoreOptions store;
  @Mixin PartitionOption partitionOption;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Keys to check at a time. Default: one for each 2 MB of heap, from 64 to 512.")
  int parallelism =
      (int) Math.max(64, Math.min(512, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KEY));

  @Option(names = "--collect", description = "Delete the objects reported as collectable.")
  boolean collects;

  @Option(names = "--json", description = "Print one JSON document.")
  boolean printsJson;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    StoreLocation location = store.getLocation();
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new ParameterException(
          spec.commandLine(),
          "--parallelism must be from 1 to " + MAX_PARALLELISM + ", got " + parallelism);
    }
    KeyPartition partition = partitionOption.getPartition();
    PrintWriter out = spec.commandLine().getOut();
    BucketChecker.Totals totals;
    if (printsJson) {
      // Not closed after a failure, so that an incomplete report is not valid JSON.
      JsonGenerator json = new JsonFactory().createGenerator(out);
      json.writeStartObject();
      json.writeArrayFieldStart("findings");
      totals = checkBucket(location, partition, finding -> writeFinding(json, finding));
      json.writeEndArray();
      writeTotals(json, totals);
      json.writeEndObject();
      json.flush();
      out.println();
    } else {
      totals = checkBucket(location, partition, this::printFinding);
      out.println(formatTotals(totals));
    }
    return totals.damageCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private BucketChecker.Totals checkBucket(
      StoreLocation location, KeyPartition partition, Consumer<Finding> onFinding) {
    CompletableFuture<BucketChecker.Totals> result = new CompletableFuture<>();
    Consumer<String> onTimeout =
        reason ->
            result.completeExceptionally(
                new IOException(
                    "no store request succeeded for "
                        + STORE_TIMEOUT.toSeconds()
                        + " s: "
                        + reason));
    try (EventLoop loop = new EventLoop(result::completeExceptionally)) {
      ObjectStore bucket = Bucket.openReadOnly(loop, location, new Metrics()).getStore();
      BucketChecker checker =
          new BucketChecker(
              loop,
              new DeadlineStore(
                  new PacedStore(bucket, loop), loop, STORE_TIMEOUT.toNanos(), onTimeout),
              parallelism,
              MemoryBudget.getLimitForHeap(Runtime.getRuntime().maxMemory()),
              collects,
              onFinding);
      checker.setRange(HashRange.ofPartition(partition.number(), partition.count()));
      checker.setNoProgressHandler(result::completeExceptionally);
      loop.execute(
          () -> {
            scheduleProgress(loop, checker);
            checker.start(() -> result.complete(checker.getTotals()));
          });
      return result.join();
    }
  }

  private void scheduleProgress(Scheduler scheduler, BucketChecker checker) {
    scheduler.schedule(
        PROGRESS_INTERVAL.toNanos(),
        () -> {
          spec.commandLine().getErr().println("so far: " + formatTotals(checker.getTotals()));
          scheduleProgress(scheduler, checker);
        });
  }

  private void printFinding(Finding finding) {
    // Keys are users' text, and may have line breaks or terminal control characters.
    String text = finding.objectName() + ": " + finding.detail();
    spec.commandLine()
        .getOut()
        .println(
            formatKind(finding)
                + " "
                + new String(JsonStringEncoder.getInstance().quoteAsString(text)));
  }

  private static String formatKind(Finding finding) {
    return finding.kind().name().toLowerCase(Locale.ROOT);
  }

  private static String formatTotals(BucketChecker.Totals totals) {
    return String.format(
        Locale.ROOT,
        "checked %d keys, %d pages, %d logs and %d runs: %d damaged, %d deleted",
        totals.keyCount(),
        totals.pageCount(),
        totals.logCount(),
        totals.runCount(),
        totals.damageCount(),
        totals.deletedCount());
  }

  private static void writeTotals(JsonGenerator json, BucketChecker.Totals totals)
      throws IOException {
    json.writeNumberField("key_count", totals.keyCount());
    json.writeNumberField("page_count", totals.pageCount());
    json.writeNumberField("log_count", totals.logCount());
    json.writeNumberField("run_count", totals.runCount());
    json.writeNumberField("damage_count", totals.damageCount());
    json.writeNumberField("deleted_count", totals.deletedCount());
  }

  private static void writeFinding(JsonGenerator json, Finding finding) {
    try {
      json.writeStartObject();
      json.writeStringField("kind", formatKind(finding));
      json.writeStringField("object", finding.objectName());
      json.writeStringField("detail", finding.detail());
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
