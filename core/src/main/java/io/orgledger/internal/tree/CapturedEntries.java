package io.orgledger.internal.tree;

import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.ScanRange;
import java.util.Collections;
import java.util.List;

/**
 * The buffered entries at one version, which later writes do not affect.
 *
 * @param changes the items after the base version, sorted by name
 */
public record CapturedEntries(ChunkedItems base, List<Item> changes) {

  /** Returns the items from {@code firstName} on, in ascending order. */
  public ItemCursor openCursor(String firstName) {
    int index = Collections.binarySearch(changes, Item.ofValue(firstName, null), Item.NAME_ORDER);
    return ItemCursor.merge(
        ItemCursor.of(changes.listIterator(index < 0 ? -index - 1 : index)),
        base.openCursor(new ScanRange(firstName, null, Direction.ASCENDING)),
        Direction.ASCENDING);
  }
}
