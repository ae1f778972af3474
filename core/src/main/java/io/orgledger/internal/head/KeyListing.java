package io.orgledger.internal.head;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.RangeListing;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges the listings of the heads and of the creation markers, so that it has the keys whose head
 * is deleted and those that have no marker yet. A cursor holds the last name returned, and the
 * store's token of a page of each listing. A listing has the order of {@link RangeListing}, so it
 * continues after that name even if the object no longer exists.
 */
public final class KeyListing {
  public static final int STORE_PAGE_SIZE = 1000;

  private static final int CHECKSUM_DIGITS = 16;

  private final Source heads = new Source(ObjectNames.HEAD_PREFIX);
  private final Source markers = new Source(ObjectNames.CREATION_MARKER_PREFIX);
  private final HashRange range;
  private final List<String> foreignNames = new ArrayList<>();
  private boolean includesIndexKeys;
  private String lastName = "";

  /** The two listings are read at different times, so a new key can appear to have no head. */
  public record Entry(String key, boolean hasHead, boolean hasMarker) {}

  /** {@code foreignNames} are the objects since the previous page that belong to no key. */
  public record Page(List<Entry> entries, List<String> foreignNames, @Nullable String nextCursor) {}

  /** A position in the listing of one prefix. */
  private final class Source {
    final String prefix;

    /** The rest of the current page, as the names of the keys' heads. */
    final Queue<String> headNames = new ArrayDeque<>();

    /** The name up to which the listing is skipped; empty once it has been passed. */
    String skippedName = "";

    /** The token of the current page or, once that is consumed, of the next one if it exists. */
    @Nullable String token;

    @Nullable String nextToken;
    boolean needsPage = true;
    boolean hasHadNames;

    Source(String prefix) {
      this.prefix = prefix;
    }

    void addPage(Listed page, Comparator<String> order) {
      for (String name : page.names()) {
        String headName = ObjectNames.HEAD_PREFIX + name.substring(prefix.length());
        // A foreign object may be in any shard, so it has no position in that order.
        if (!ObjectNames.isHeadName(headName)) {
          foreignNames.add(name);
        } else if (includesIndexKeys || !DueIndex.isIndexKey(ObjectNames.parseHeadName(headName))) {
          hasHadNames = true;
          if (skippedName.isEmpty() || order.compare(headName, skippedName) > 0) {
            skippedName = "";
            headNames.add(headName);
          }
        }
      }
      nextToken = page.continuationToken();
      advanceIfConsumed();
    }

    boolean removeIfFirst(String headName) {
      if (!headName.equals(headNames.peek())) {
        return false;
      }
      headNames.remove();
      advanceIfConsumed();
      return true;
    }

    private void advanceIfConsumed() {
      needsPage = headNames.isEmpty() && nextToken != null;
      token = needsPage ? nextToken : token;
    }

    boolean isExhausted() {
      return headNames.isEmpty() && !needsPage;
    }
  }

  /** Lists the application's keys in {@code range}, from {@code cursor} or from the start. */
  public KeyListing(HashRange range, @Nullable String cursor) {
    this.range = range;
    if (cursor == null) {
      return;
    }
    String[] fields = decodeCursor(cursor).split("\n", -1);
    heads.skippedName = fields[0];
    heads.token = fields[1].isEmpty() ? null : fields[1];
    markers.skippedName = fields[0];
    markers.token = fields.length > 2 ? fields[2] : null;
    // A cursor of release 0.2.0 may have no name, and so no position among the markers.
    markers.needsPage = !fields[0].isEmpty();
  }

  /** Returns a listing that also has the keys of the due index. */
  public static KeyListing withIndexKeys(HashRange range) {
    var listing = new KeyListing(range, null);
    listing.includesIndexKeys = true;
    return listing;
  }

  /** Reads the next {@code limit} keys, or all that remain. */
  public void readPage(StoreClient store, int limit, Runnable onProgress, Consumer<Page> callback) {
    continuePage(new RangeListing(store, range), limit, new ArrayList<>(), onProgress, callback);
  }

  private void continuePage(
      RangeListing listing,
      int limit,
      List<Entry> entries,
      Runnable onProgress,
      Consumer<Page> callback) {
    Comparator<String> order = listing.getHeadOrder();
    while (entries.size() < limit && !heads.needsPage && !markers.needsPage && !isExhausted()) {
      entries.add(removeEntry(order));
    }
    if (entries.size() == limit || isExhausted()) {
      var page =
          new Page(entries, List.copyOf(foreignNames), isExhausted() ? null : encodeCursor());
      foreignNames.clear();
      callback.accept(page);
      return;
    }
    List<Source> pending = new ArrayList<>(List.of(heads, markers));
    pending.removeIf(source -> !source.needsPage);
    for (Source source : List.copyOf(pending)) {
      listing.listPage(
          source.prefix,
          source.token,
          page -> {
            source.addPage(page, order);
            pending.remove(source);
            if (pending.isEmpty()) {
              onProgress.run();
              continuePage(listing, limit, entries, onProgress, callback);
            }
          });
    }
  }

  private boolean isExhausted() {
    return heads.isExhausted() && markers.isExhausted();
  }

  private Entry removeEntry(Comparator<String> order) {
    String head = heads.headNames.peek();
    String marker = markers.headNames.peek();
    boolean isHeadFirst =
        head != null && (marker == null || head.equals(marker) || order.compare(head, marker) < 0);
    lastName = (isHeadFirst ? heads : markers).headNames.element();
    return new Entry(
        ObjectNames.parseHeadName(lastName),
        heads.removeIfFirst(lastName),
        markers.removeIfFirst(lastName));
  }

  /** Without markers a cursor has two fields, so that replicas of release 0.2.0 accept it. */
  private String encodeCursor() {
    String position = lastName + "\n" + Objects.requireNonNullElse(heads.token, "");
    if (markers.hasHadNames && markers.token != null) {
      position += "\n" + markers.token;
    }
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString((computeChecksum(position) + position).getBytes(UTF_8));
  }

  /** The checksum turns a damaged cursor into a clear error instead of a failing store request. */
  private String decodeCursor(String cursor) {
    String problem = "cursor is not one that a key listing returned";
    String text;
    try {
      text = new String(Base64.getUrlDecoder().decode(cursor), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(problem, e);
    }
    String position = text.substring(Math.min(CHECKSUM_DIGITS, text.length()));
    if (!text.startsWith(computeChecksum(position)) || position.indexOf('\n') < 0) {
      throw new IllegalArgumentException(problem);
    }
    return position;
  }

  /** Also covers the range, since the position means nothing in another one. */
  private String computeChecksum(String position) {
    String scope = range.equals(HashRange.ALL) ? "" : range.start() + "-" + range.end() + "\n";
    return HexFormat.of().toHexDigits(Text.computeHash(scope + position));
  }
}
