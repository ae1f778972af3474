package io.orgledger.internal.page;

import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.proto.TreeNode;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.List;

/** A decoded {@link TreeNode}. */
public record Node(int height, SortedItems items) implements Page {
  public static final Node EMPTY_ROOT = new Node(1, SortedItems.EMPTY);

  /** Bounds recursion. A tree gains a level only when it at least doubles. */
  private static final int MAX_HEIGHT = 64;

  public static Node decode(String objectName, TreeNode node) throws CorruptObjectException {
    int height = node.getHeight();
    if (height < 0 || height > MAX_HEIGHT) {
      throw new CorruptObjectException(objectName, "node has invalid height " + height);
    }
    return new Node(
        height,
        SortedItems.decode(
            objectName,
            node.getItems(),
            kind -> kind == Item.Kind.REFERENCE || (kind == Item.Kind.VALUE && height == 0)));
  }

  public TreeNode encode() {
    return TreeNode.newBuilder().setHeight(height).setItems(items.encode()).build();
  }

  public boolean isLeaf() {
    return height == 0;
  }

  /** Returns the child whose range has {@code name}; the first child's has no lower bound. */
  public int findChildIndex(String name) {
    return Math.max(0, items.findFloorIndex(name));
  }

  /** Returns the child node, or in a leaf the value page, that {@code item} references. */
  public PageAddress getAddress(String key, Item item) {
    return isLeaf()
        ? PageAddress.ofValue(key, item.getReference())
        : PageAddress.ofNode(key, item.getReference(), height - 1);
  }

  /** Returns whether the page that {@code item} references has references itself. */
  boolean hasGrandchildren(Item item) {
    return height > 1 || (!isLeaf() && item.getReference().getValuePageCount() > 0);
  }

  /** Returns the totals that a reference to a node with {@code items} carries. */
  public static PageReference.Builder sumItems(List<Item> items) {
    long stateBytes = 0;
    long entryCount = 0;
    long valuePageCount = 0;
    for (Item item : items) {
      if (item.kind() == Item.Kind.REFERENCE) {
        PageReference reference = item.getReference();
        stateBytes += reference.getStateBytes();
        entryCount += reference.getEntryCount();
        valuePageCount += reference.getValuePageCount();
      } else {
        stateBytes += item.getStateBytes();
        entryCount++;
      }
    }
    return PageReference.newBuilder()
        .setStateBytes(stateBytes)
        .setEntryCount(entryCount)
        .setValuePageCount(valuePageCount);
  }

  @Override
  public long getHeapBytes() {
    return items.getHeapBytes();
  }
}
