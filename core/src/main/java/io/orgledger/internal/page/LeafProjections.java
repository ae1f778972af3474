package io.orgledger.internal.page;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a request's pinned leaves by the values that it has read from them, if those are too
 * large for {@link LeafLookups}. Such an excerpt is pinned, reserved and reloaded like any page.
 */
final class LeafProjections {
  private final Map<PageAddress, Selection> selectionsByLeaf = new HashMap<>();

  private record Excerpt(Map<String, Item> itemsByName, long heapBytes) implements Page {
    @Override
    public long getHeapBytes() {
      return heapBytes;
    }
  }

  /** The entries that the request has read from one leaf. */
  private static final class Selection {
    final Set<String> names = new HashSet<>();
    final int excerptId;
    @Nullable PageAddress excerptAddress;

    /** Only a read that its excerpt will serve unpins a leaf, so reloads are finite. */
    boolean hasReadLeaf;

    Selection(int excerptId) {
      this.excerptId = excerptId;
    }
  }

  /** Returns the item if a pinned excerpt has it. */
  @Nullable Item findItem(PageAddress leaf, String name, Map<PageAddress, Page> pinnedPages) {
    Selection selection = selectionsByLeaf.get(leaf);
    return selection != null
            && selection.excerptAddress != null
            && pinnedPages.get(selection.excerptAddress) instanceof Excerpt excerpt
        ? excerpt.itemsByName().get(name)
        : null;
  }

  /** Records a read of the existing entry {@code name} from the pinned {@code leaf}. */
  void recordRead(PageAddress leaf, String name, IntSupplier excerptIds) {
    Selection selection =
        selectionsByLeaf.computeIfAbsent(leaf, unused -> new Selection(excerptIds.getAsInt()));
    selection.names.add(name);
    selection.hasReadLeaf = true;
  }

  void replaceLeaves(Map<PageAddress, Page> pinnedPages) {
    selectionsByLeaf.forEach(
        (leaf, selection) -> {
          if (selection.hasReadLeaf && pinnedPages.get(leaf) instanceof Node node) {
            selection.hasReadLeaf = false;
            pinnedPages.remove(leaf);
            if (selection.excerptAddress != null) {
              pinnedPages.remove(selection.excerptAddress);
            }
            Page excerpt = createExcerpt(leaf, node);
            selection.excerptAddress = leaf.toExcerpt(selection.excerptId, excerpt.getHeapBytes());
            pinnedPages.put(selection.excerptAddress, excerpt);
          }
        });
  }

  Page createExcerpt(PageAddress leaf, Node node) {
    Map<String, Item> itemsByName = new HashMap<>();
    long heapBytes = 0;
    for (String name : requireNonNull(selectionsByLeaf.get(leaf)).names) {
      Item item = requireNonNull(node.items().find(name));
      itemsByName.put(name, item);
      heapBytes += item.getStateBytes() + Item.computeOverheadBytes(name);
    }
    return new Excerpt(itemsByName, heapBytes);
  }
}
