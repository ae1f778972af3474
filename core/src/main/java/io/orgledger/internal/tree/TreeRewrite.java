package io.orgledger.internal.tree;

import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.Page;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageCodec;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.SortedItems;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of sorted changes to a tree by copying the nodes on their paths. It has no side
 * effects, so after a {@link PageMissException} a new instance can run again.
 */
public final class TreeRewrite {
  /** Bounds a batch in leaves, and in page sizes of changes, and so its heap and CPU time. */
  public static final int MAX_BATCH_PAGE_COUNT = 16;

  public final List<PageStore.NewPage> newPages = new ArrayList<>();
  public final List<PageAddress> droppedPages = new ArrayList<>();

  private final String key;
  private final long round;
  private final PageStore pages;
  private final int pageBytes;
  private final PagePins pins;

  public TreeRewrite(String key, long round, PageStore pages, int pageBytes, PagePins pins) {
    this.key = key;
    this.round = round;
    this.pages = pages;
    this.pageBytes = pageBytes;
    this.pins = pins;
  }

  /** Returns how many of the first {@code changes} form a batch, once its leaves are in memory. */
  public int selectBatch(Node root, List<Item> changes) {
    int count = 0;
    int leafCount = 0;
    long sizeBytes = 0;
    String leafEnd = "";
    while (count < changes.size() && sizeBytes < (long) MAX_BATCH_PAGE_COUNT * pageBytes) {
      Item change = changes.get(count);
      if (leafEnd != null && EntryNames.compare(change.name(), leafEnd) >= 0) {
        if (leafCount++ == MAX_BATCH_PAGE_COUNT) {
          break;
        }
        leafEnd = requestLeaf(root, change.name());
      }
      sizeBytes += change.getPackedBytes();
      count++;
    }
    if (pins.hasMisses()) {
      throw new PageMissException();
    }
    return count;
  }

  /** Records the first miss on the path to {@code name}, and returns where that subtree ends. */
  private @Nullable String requestLeaf(Node root, String name) {
    String end = null;
    Page page = root;
    while (page instanceof Node node && !node.isLeaf() && node.items().getCount() > 0) {
      int index = node.findChildIndex(name);
      if (index + 1 < node.items().getCount()) {
        end = node.items().getName(index + 1);
      }
      page = pages.find(node.getAddress(key, node.items().get(index)), pins, false);
    }
    return end;
  }

  /** Returns the new root. */
  public Node apply(Node oldRoot, List<Item> changes) throws CorruptObjectException {
    Node root = oldRoot;
    while (root.height() > 1 && root.items().getCount() == 1) {
      root = takeChild(root, root.items().get(0), null);
    }
    List<Item> items =
        root.items().getCount() == 0
            ? writeNodes(0, rewriteLeaf(new Node(0, SortedItems.EMPTY), changes))
            : rewriteNode(root, null, changes);
    int height = root.height();
    while (items.size() > 2 && Item.sumPackedBytes(items) > pageBytes) {
      items = writeNodes(height++, items);
    }
    return items.isEmpty() ? Node.EMPTY_ROOT : new Node(height, SortedItems.of(items));
  }

  /** Returns the child, whose names must start at that of {@code child} and precede {@code end}. */
  private Node takeChild(Node parent, Item child, @Nullable String end)
      throws CorruptObjectException {
    PageAddress address = parent.getAddress(key, child);
    droppedPages.add(address);
    Node node = (Node) pages.get(address, pins, false);
    if (!node.items().getName(0).equals(child.name())
        || node.items().countBefore(end) < node.items().getCount()) {
      throw new CorruptObjectException(
          address.getObjectName(), "has names outside the range of its reference");
    }
    return node;
  }

  /** Returns the items that replace those of {@code node}. */
  private List<Item> rewriteNode(Node node, @Nullable String endName, List<Item> changes)
      throws CorruptObjectException {
    if (node.isLeaf()) {
      return rewriteLeaf(node, changes);
    }
    List<Item> children = node.items().toList();
    List<Item> result = new ArrayList<>();
    // The items of adjacent rewritten children, which are split into nodes together.
    List<Item> pending = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < children.size(); index++) {
      int end = start;
      while (end < changes.size()
          && (index + 1 == children.size()
              || EntryNames.compare(changes.get(end).name(), children.get(index + 1).name()) < 0)) {
        end++;
      }
      if (end > start || isUnderfull(pending)) {
        String childEndName =
            index + 1 == children.size() ? endName : children.get(index + 1).name();
        Node child = takeChild(node, children.get(index), childEndName);
        pending.addAll(rewriteNode(child, childEndName, changes.subList(start, end)));
      } else {
        result.addAll(writeNodes(node.height() - 1, pending));
        pending.clear();
        result.add(children.get(index));
      }
      start = end;
    }
    result.addAll(writeNodes(node.height() - 1, pending));
    return result;
  }

  private boolean isUnderfull(List<Item> items) {
    return !items.isEmpty() && Item.sumPackedBytes(items) < pageBytes / 4;
  }

  private List<Item> rewriteLeaf(Node leaf, List<Item> changes) {
    List<Item> storedItems = leaf.items().toList();
    for (Item stored : storedItems) {
      if (stored.kind() == Item.Kind.REFERENCE
          && Collections.binarySearch(changes, stored, Item.NAME_ORDER) >= 0) {
        droppedPages.add(leaf.getAddress(key, stored));
      }
    }
    ItemCursor merged =
        ItemCursor.merge(
            ItemCursor.of(changes.iterator()),
            ItemCursor.of(storedItems.iterator()),
            Direction.ASCENDING);
    List<Item> items = new ArrayList<>();
    for (Item item : merged.readAll()) {
      if (item.kind() == Item.Kind.VALUE && item.payload().size() > pageBytes / 2) {
        items.add(writeValue(item));
      } else if (item.kind() != Item.Kind.TOMBSTONE) {
        items.add(item);
      }
    }
    return items;
  }

  private Item writeValue(Item item) {
    PageReference reference = assignPage(Node.sumItems(List.of(item)).setValuePageCount(1));
    addPage(
        PageAddress.ofValue(key, reference),
        new Page.Value(item.payload()),
        PageFrame.newBuilder().setValue(item.payload()));
    return item.withReference(reference);
  }

  /** Splits {@code items} into nodes of equal size, and returns the references to them. */
  private List<Item> writeNodes(int height, List<Item> items) {
    List<Item> references = new ArrayList<>();
    // Two children for each inner node make every level smaller than the one below it.
    int minItemCount = height == 0 ? 1 : 2;
    long remainingBytes = Item.sumPackedBytes(items);
    int start = 0;
    while (start < items.size()) {
      long targetBytes = remainingBytes / ((remainingBytes + pageBytes - 1) / pageBytes);
      long sizeBytes = 0;
      int end = start;
      while (end < items.size() && (sizeBytes < targetBytes || end - start < minItemCount)) {
        sizeBytes += items.get(end++).getPackedBytes();
      }
      references.add(writeNode(height, items.subList(start, end)));
      remainingBytes -= sizeBytes;
      start = end;
    }
    return references;
  }

  private Item writeNode(int height, List<Item> items) {
    Node node = new Node(height, SortedItems.of(items));
    PageReference reference = assignPage(Node.sumItems(items));
    addPage(
        PageAddress.ofNode(key, reference, height),
        node,
        PageFrame.newBuilder().setNode(node.encode()));
    return items.get(0).withReference(reference);
  }

  private PageReference assignPage(PageReference.Builder totals) {
    return totals.setRound(round).setPageId(pages.createPageId()).build();
  }

  private void addPage(PageAddress address, Page contents, PageFrame.Builder frame) {
    newPages.add(
        new PageStore.NewPage(
            address,
            contents,
            PageCodec.encodeFrame(address.pageId(), frame),
            /* isErasable= */ true));
  }
}
