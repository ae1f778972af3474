package io.orgledger.internal.fsck;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.history.ArchiveChecker;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Turns what the check of the change history's archive finds into findings. */
final class HistoryChecker implements ArchiveChecker.Listener {
  /** Each partition's scan keeps a page of records. */
  private static final int MAX_PARTITION_CONCURRENCY = 2;

  private static final Pattern NAMED_REASON = Pattern.compile("object (\\S+): (.*)");

  private final CheckRun run;
  private final StoreClient store;
  private final String prefix;

  /** The archive is in {@code store}, whose names are relative to {@code prefix}. */
  HistoryChecker(CheckRun run, StoreClient store, String prefix) {
    this.run = run;
    this.store = store;
    this.prefix = prefix;
  }

  static List<Integer> listPartitions(CheckRun run) {
    return IntStream.range(0, HistoryNames.PARTITION_COUNT)
        .filter(
            index ->
                run.range.containsByte(
                    index * HashRange.BYTE_VALUE_COUNT / HistoryNames.PARTITION_COUNT))
        .boxed()
        .toList();
  }

  void checkAll(Runnable onDone) {
    run.runAll(
        listPartitions(run),
        MAX_PARTITION_CONCURRENCY,
        new ArchiveChecker(run.scheduler, store, this)::checkPartition,
        onDone);
  }

  @Override
  public void onDamage(String manifestName, String reason) {
    Matcher named = NAMED_REASON.matcher(reason);
    if (named.matches()) {
      run.report(
          named.group(2).equals("absent") ? Finding.Kind.MISSING : Finding.Kind.CORRUPT,
          prefix + named.group(1),
          named.group(2));
    } else {
      run.report(Finding.Kind.CORRUPT, prefix + manifestName, reason);
    }
  }

  @Override
  public void onGarbage(List<String> names, Runnable onDone) {
    run.collectObjects(
        names.stream().map(prefix::concat).toList(),
        "no manifest of the history references it",
        onDone);
  }
}
