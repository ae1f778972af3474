package io.orgledger.internal.page;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of items with distinct names, in the order of a scan. */
public interface ItemCursor {
  /** Returns null after the last item. */
  @Nullable Item readNext();

  static ItemCursor of(Iterator<Item> items) {
    return () -> items.hasNext() ? items.next() : null;
  }

  default List<Item> readAll() {
    List<Item> items = new ArrayList<>();
    for (Item item = readNext(); item != null; item = readNext()) {
      items.add(item);
    }
    return items;
  }

  /** Merges two cursors. An item of {@code newer} replaces that of {@code older} with its name. */
  static ItemCursor merge(ItemCursor newer, ItemCursor older, Direction direction) {
    int sign = direction == Direction.ASCENDING ? 1 : -1;
    return new ItemCursor() {
      private @Nullable Item newerItem;
      private @Nullable Item olderItem;

      /** Negative or zero if {@code newerItem} was returned, positive or zero for the other. */
      private int order;

      @Override
      public @Nullable Item readNext() {
        // Advancing only on demand avoids loading a page beyond the last item of a scan.
        if (order <= 0) {
          newerItem = newer.readNext();
        }
        if (order >= 0) {
          olderItem = older.readNext();
        }
        if (newerItem == null || olderItem == null) {
          order = newerItem == null ? 1 : -1;
        } else {
          order = sign * EntryNames.compare(newerItem.name(), olderItem.name());
        }
        return order <= 0 ? newerItem : olderItem;
      }
    };
  }
}
