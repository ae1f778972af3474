package io.orgledger.internal.tree;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.LeafLookups;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.Page;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.ScanRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one key's entries from its buffer and its tree. */
public final class EntryReader {
  private static final int MAX_READAHEAD_COUNT = 32;
  private static final int READAHEAD_GROWTH = 4;

  private final String key;
  private final PageStore pages;
  private final EntryBuffer buffer;
  private @Nullable PageAddress lastLeaf;

  public EntryReader(String key, PageStore pages, EntryBuffer buffer) {
    this.key = key;
    this.pages = pages;
    this.buffer = buffer;
  }

  /** Returns the leaf of the latest point read that reached the tree. */
  public @Nullable PageAddress getLastLeaf() {
    return lastLeaf;
  }

  /** Returns the value or reference of entry {@code name}, or null if there is no such entry. */
  public @Nullable Item find(Node root, String name, PagePins pins) {
    Item item = buffer.find(name);
    if (item == null) {
      return findInTree(root, name, pins);
    }
    return item.kind() == Item.Kind.TOMBSTONE ? null : item;
  }

  /** Records the misses of all {@code names} before it throws, so that they load in parallel. */
  public void prefetchLeaves(Node root, List<String> names, PagePins pins) {
    PageMissException miss = null;
    for (String name : names) {
      try {
        find(root, name, pins);
      } catch (PageMissException e) {
        miss = e;
      }
    }
    if (miss != null) {
      throw miss;
    }
  }

  /** Returns the size of entry {@code name}, or 0 if there is no such entry. */
  long readStateBytes(Node root, String name, PagePins pins) {
    Item item = buffer.find(name);
    return item != null
        ? item.getStateBytes()
        : lookUpInTree(root, name, pins, /* needsItem= */ false).getStateBytes();
  }

  @Nullable Item findInTree(Node root, String name, PagePins pins) {
    return lookUpInTree(root, name, pins, /* needsItem= */ true).item();
  }

  private LeafLookups.Result lookUpInTree(
      Node root, String name, PagePins pins, boolean needsItem) {
    if (root.items().getCount() == 0) {
      return LeafLookups.Result.of(null);
    }
    Node node = root;
    PageAddress address = null;
    while (!node.isLeaf()) {
      address = node.getAddress(key, node.items().get(node.findChildIndex(name)));
      if (address.height() == 0) {
        lastLeaf = address;
        var retained = pins.findRetainedResult(address, name, needsItem);
        if (retained != null) {
          return retained;
        }
      }
      node = (Node) pages.get(address, pins, true);
    }
    Item item = node.items().find(name);
    if (address != null) {
      pins.recordRead(address, name, item, needsItem, pages::createExcerptId);
    }
    return LeafLookups.Result.of(item);
  }

  /** Returns the value of {@code item}, or null after recording a miss of its value page. */
  public @Nullable ByteString findValue(Item item, PagePins pins) {
    if (item.kind() == Item.Kind.VALUE) {
      return item.payload();
    }
    Page page = pages.find(PageAddress.ofValue(key, item.getReference()), pins, false);
    return page instanceof Page.Value value ? value.bytes() : null;
  }

  public List<Item> scan(Node root, ScanRange range, int limit, PagePins pins) {
    List<Item> items = new ArrayList<>();
    if (range.isEmpty()) {
      return items;
    }
    ItemCursor cursor =
        ItemCursor.merge(
            buffer.openCursor(range),
            new Scan(range, limit, pins).openCursor(root),
            range.direction());
    while (items.size() < limit) {
      Item item = cursor.readNext();
      if (item == null) {
        break;
      }
      if (item.kind() != Item.Kind.TOMBSTONE) {
        items.add(item);
      }
    }
    return items;
  }

  /** One traversal of the tree. */
  private final class Scan {
    private final ScanRange range;
    private final int limit;
    private final PagePins pins;

    Scan(ScanRange range, int limit, PagePins pins) {
      this.range = range;
      this.limit = limit;
      this.pins = pins;
    }

    ItemCursor openCursor(Node node) {
      if (node.isLeaf()) {
        return node.items().openCursor(range);
      }
      ItemCursor children =
          node.items()
              .openCursor(
                  node.findChildIndex(range.from()),
                  node.items().countBefore(range.to()),
                  range.direction());
      return new ItemCursor() {
        private ItemCursor current = () -> null;

        @Override
        public @Nullable Item readNext() {
          Item item = current.readNext();
          while (item == null) {
            Item child = children.readNext();
            if (child == null) {
              return null;
            }
            current = openChild(node, child, children);
            item = current.readNext();
          }
          return item;
        }
      };
    }

    /** Skips and unpins hidden leaves, since the scan's limit does not bound their number. */
    private ItemCursor openChild(Node parent, Item child, ItemCursor siblings) {
      PageAddress address = parent.getAddress(key, child);
      if (buffer.hidesLeaf(address)) {
        pins.unpinOnce(address);
        return () -> null;
      }
      Node node = getChild(parent, child, siblings);
      if (node.isLeaf() && pins.find(address) != null && buffer.tryHideLeaf(address, node)) {
        pins.unpinOnce(address);
        return () -> null;
      }
      return openCursor(node);
    }

    /**
     * On a miss, also requests the siblings that the scan probably needs, to load in parallel. The
     * limit says little about a request that iterates with short scans, so each of its misses also
     * widens the next one's readahead.
     */
    private Node getChild(Node parent, Item child, ItemCursor siblings) {
      if (pages.find(parent.getAddress(key, child), pins, false) instanceof Node node) {
        return node;
      }
      long entryCount = child.getReference().getEntryCount();
      int minimumCount = pins.readaheadCount;
      pins.readaheadCount =
          Math.min(MAX_READAHEAD_COUNT, READAHEAD_GROWTH * (minimumCount + 1) - 1);
      for (int count = 0;
          count < MAX_READAHEAD_COUNT && (count < minimumCount || entryCount < limit);
          count++) {
        Item sibling = siblings.readNext();
        if (sibling == null) {
          break;
        }
        PageAddress address = parent.getAddress(key, sibling);
        if (!buffer.hidesLeaf(address)) {
          pages.find(address, pins, false);
        }
        entryCount += sibling.getReference().getEntryCount();
      }
      throw new PageMissException();
    }
  }
}
