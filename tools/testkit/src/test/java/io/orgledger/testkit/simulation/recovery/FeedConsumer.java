package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Change;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.RejectedException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A consumer that keeps one cursor across all regions, and rewinds it only when it is told to. */
final class FeedConsumer {
  private static final Pattern REWIND =
      Pattern.compile("changes after (\\S+) a promotion has dropped.* the cursor (\\S+)$");
  private static final Pattern REREAD =
      Pattern.compile("depends on an erasure.* changes after (\\S+), read the feed again");

  private final Map<String, TreeMap<Long, Change>> changesByKey = new TreeMap<>();

  /** The versions that the copy had at the start of a reread, which may each repeat once. */
  private final Map<String, Set<Long>> keptVersionsByKey = new TreeMap<>();

  private @Nullable String cursor;
  private int rewindCount;

  int getRewindCount() {
    return rewindCount;
  }

  /** Reads all available changes, and returns the time up to which the copy is complete. */
  Instant readChanges(SimulatedRegion region) {
    while (true) {
      try {
        FeedPage page = region.awaitResult(region.history.readFeed(FeedRequest.of(cursor, 5000)));
        page.changes().forEach(this::addChange);
        cursor = page.nextCursor();
        if (!page.hasMore()) {
          return page.completeTime();
        }
      } catch (RejectedException refusal) {
        Matcher reread = REREAD.matcher(String.valueOf(refusal.getMessage()));
        if (cursor != null && reread.find()) {
          deleteChangesAfter(Instant.parse(reread.group(1)));
          changesByKey.forEach(
              (key, changes) -> keptVersionsByKey.put(key, new TreeSet<>(changes.keySet())));
          cursor = null;
          continue;
        }
        Matcher rewind = REWIND.matcher(String.valueOf(refusal.getMessage()));
        check(rewind.find() && !rewind.group(2).equals(cursor), "feed: %s", refusal);
        deleteChangesAfter(Instant.parse(rewind.group(1)));
        keptVersionsByKey.clear();
        cursor = rewind.group(2);
        rewindCount++;
      }
    }
  }

  private void deleteChangesAfter(Instant cutTime) {
    changesByKey
        .values()
        .forEach(changes -> changes.values().removeIf(c -> c.getTime().isAfter(cutTime)));
  }

  private void addChange(Change change) {
    Set<Long> keptVersions = keptVersionsByKey.get(change.getKey());
    if (keptVersions != null && keptVersions.remove(change.getVersion())) {
      return;
    }
    TreeMap<Long, Change> changes =
        changesByKey.computeIfAbsent(change.getKey(), key -> new TreeMap<>());
    check(
        changes.ceilingKey(change.getVersion()) == null,
        "feed: key=%s repeats version %d",
        change.getKey(),
        change.getVersion());
    changes.put(change.getVersion(), change);
  }

  /**
   * Checks that the copy equals that of a new consumer, and has no change that the key lacks.
   *
   * @param mayLackRecords whether an accepted zonal loss may have dropped records of kept writes
   */
  void checkCopy(SimulatedRegion region, Accounts accounts, boolean mayLackRecords) {
    Map<String, Long> versionsByKey = accounts.readVersions(region);
    Instant now = Instant.ofEpochMilli(region.world.getWallMillis());
    var newConsumer = new FeedConsumer();
    for (FeedConsumer consumer : List.of(this, newConsumer)) {
      region.waitUntil(() -> consumer.readChanges(region).isAfter(now), () -> "the feed");
    }
    versionsByKey.forEach(
        (key, version) -> {
          List<String> copy = describeChanges(key, version);
          check(
              copy.equals(newConsumer.describeChanges(key, version)),
              "feed: key=%s: the consumer's copy differs from the history",
              key);
          check(
              mayLackRecords || copy.size() == version,
              "feed: key=%s has %d changes up to version %d",
              key,
              copy.size(),
              version);
          changesByKey.getOrDefault(key, new TreeMap<>()).values().forEach(accounts::checkChange);
        });
  }

  private List<String> describeChanges(String key, long lastVersion) {
    return changesByKey
        .getOrDefault(key, new TreeMap<>())
        .headMap(lastVersion, true)
        .values()
        .stream()
        .map(change -> change.getVersion() + " " + change.getTime() + " " + change.findRequestId())
        .toList();
  }
}
