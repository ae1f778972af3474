package io.orgledger.internal.fsck;

import static java.util.Objects.requireNonNullElse;
import static java.util.function.Predicate.not;

import io.orgledger.internal.head.KeyListing;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.RangeListing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Joins the listing of keys with that of pages, and starts the check of each key once its pages are
 * listed. Both have the order of the keys' hashes, so only a few thousand names are in memory.
 */
final class KeyInventory {
  private static final int HASH_DIGIT_COUNT = 8;
  private static final Pattern HASHED_PAGE_NAME =
      Pattern.compile(ObjectNames.PAGE_PREFIX + "[0-9a-f]{" + HASH_DIGIT_COUNT + "}");

  /** A listing continues below this many queued names, so that it overlaps the checks. */
  private static final int PREFETCH_NAME_COUNT = 2 * KeyListing.STORE_PAGE_SIZE;

  private final CheckRun run;
  private final int parallelism;
  private final BiConsumer<ListedKey, Runnable> check;
  private final Runnable onDone;
  private final KeyListing keyListing;
  private final RangeListing pageListing;
  private final Comparator<String> order;
  private final Queue<KeyListing.Entry> keys = new ArrayDeque<>();
  private final Queue<String> pageNames = new ArrayDeque<>();

  /** The pages with {@code currentHash} that no key has claimed yet. */
  private final Map<String, List<String>> pagesByPrefix = new TreeMap<>();

  private @Nullable String currentHash;
  private @Nullable String pageToken;
  private ListingState keyState = ListingState.READY;
  private ListingState pageState = ListingState.READY;
  private int runningCount;

  /** A key whose head or creation marker was listed. */
  record ListedKey(String key, boolean hasHead, List<String> pageNames) {}

  /** Alternates between {@code READY} and {@code PENDING}, until the last page arrives. */
  private enum ListingState {
    READY,
    PENDING,
    ENDED
  }

  /** {@code check} must not finish a key before it returns. */
  KeyInventory(
      CheckRun run, int parallelism, BiConsumer<ListedKey, Runnable> check, Runnable onDone) {
    this.run = run;
    this.parallelism = parallelism;
    this.check = check;
    this.onDone = onDone;
    keyListing = KeyListing.withIndexKeys(run.range);
    pageListing = new RangeListing(run.store, run.range);
    order = pageListing.getHeadOrder();
  }

  /** Starts whatever checks and listings can start. */
  void advanceScan() {
    while (runningCount < parallelism
        && !keys.isEmpty()
        && gatherPages(getHash(ObjectNames.getHeadName(keys.element().key())))) {
      startCheck(keys.remove());
    }
    boolean hasStartedAll =
        keys.isEmpty() && keyState == ListingState.ENDED && gatherPages(/* hash= */ null);
    if (keyState == ListingState.READY && keys.size() < PREFETCH_NAME_COUNT) {
      listKeys();
    }
    if (pageState == ListingState.READY && pageNames.size() < PREFETCH_NAME_COUNT) {
      listPages();
    }
    if (hasStartedAll && runningCount == 0) {
      onDone.run();
    }
  }

  private void startCheck(KeyListing.Entry entry) {
    runningCount++;
    List<String> keyPages =
        requireNonNullElse(pagesByPrefix.remove(ObjectNames.getPagePrefix(entry.key())), List.of());
    check.accept(
        new ListedKey(entry.key(), entry.hasHead(), keyPages),
        () -> {
          runningCount--;
          advanceScan();
        });
  }

  /**
   * Consumes the pages up to {@code hash}, or all if that is null. Returns false if more of them
   * may still be listed.
   */
  private boolean gatherPages(@Nullable String hash) {
    if (hash == null || !hash.equals(currentHash)) {
      pagesByPrefix.values().forEach(names -> names.forEach(run::reportHeadlessPage));
      pagesByPrefix.clear();
      currentHash = hash;
    }
    while (!pageNames.isEmpty()) {
      int comparison = hash == null ? -1 : order.compare(getHash(pageNames.element()), hash);
      if (comparison > 0) {
        return true;
      }
      String name = pageNames.remove();
      if (comparison < 0) {
        run.reportHeadlessPage(name);
      } else {
        String prefix = name.substring(0, name.lastIndexOf('/') + 1);
        pagesByPrefix.computeIfAbsent(prefix, unused -> new ArrayList<>()).add(name);
      }
    }
    return pageState == ListingState.ENDED;
  }

  /** Returns the start of the name of the head that {@code name} belongs to, through its hash. */
  private static String getHash(String name) {
    int hashIndex = name.indexOf('/') + 1;
    return ObjectNames.HEAD_PREFIX + name.substring(hashIndex, hashIndex + HASH_DIGIT_COUNT);
  }

  private void listKeys() {
    keyState = ListingState.PENDING;
    keyListing.readPage(
        run.store,
        KeyListing.STORE_PAGE_SIZE,
        /* onProgress= */ () -> {},
        page ->
            run.collectProbes(
                page.foreignNames(),
                foreignNames -> {
                  foreignNames.stream()
                      .filter(name -> name.startsWith(ObjectNames.HEAD_PREFIX))
                      .forEach(name -> reportForeign(name, "head"));
                  keys.addAll(page.entries());
                  keyState = page.nextCursor() == null ? ListingState.ENDED : ListingState.READY;
                  advanceScan();
                }));
  }

  private void listPages() {
    pageState = ListingState.PENDING;
    pageListing.listPage(
        ObjectNames.PAGE_PREFIX,
        pageToken,
        page ->
            run.collectProbes(
                page.names(),
                names -> {
                  names.stream()
                      .filter(not(KeyInventory::hasHash))
                      .forEach(name -> reportForeign(name, "page"));
                  List<String> hashedNames = names.stream().filter(KeyInventory::hasHash).toList();
                  pageNames.addAll(hashedNames);
                  run.pageCount += hashedNames.size();
                  pageToken = page.continuationToken();
                  pageState = pageToken == null ? ListingState.ENDED : ListingState.READY;
                  advanceScan();
                }));
  }

  private static boolean hasHash(String pageName) {
    return HASHED_PAGE_NAME.matcher(pageName).lookingAt();
  }

  private void reportForeign(String name, String expectedKind) {
    run.report(Finding.Kind.UNREFERENCED, name, "not the name of a " + expectedKind);
  }
}
