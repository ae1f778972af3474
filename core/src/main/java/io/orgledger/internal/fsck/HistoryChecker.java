package io.orgledger.internal.fsck;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.history.ArchiveChecker;
import io.orgledger.internal.history.HistoryNames;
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

  HistoryChecker(CheckRun run) {
    this.run = run;
  }

  void checkAll(Runnable onDone) {
    run.runAll(
        IntStream.range(0, HistoryNames.PARTITION_COUNT)
            .filter(
                index ->
                    run.range.containsByte(
                        index * HashRange.BYTE_VALUE_COUNT / HistoryNames.PARTITION_COUNT))
            .boxed()
            .toList(),
        MAX_PARTITION_CONCURRENCY,
        new ArchiveChecker(run.scheduler, run.store, this)::checkPartition,
        onDone);
  }

  @Override
  public void onDamage(String manifestName, String reason) {
    Matcher named = NAMED_REASON.matcher(reason);
    if (named.matches()) {
      run.report(
          named.group(2).equals("absent") ? Finding.Kind.MISSING : Finding.Kind.CORRUPT,
          named.group(1),
          reason);
    } else {
      run.report(Finding.Kind.CORRUPT, manifestName, reason);
    }
  }

  @Override
  public void onGarbage(List<String> names, Runnable onDone) {
    run.collectObjects(names, "no manifest of the history references it", onDone);
  }
}
