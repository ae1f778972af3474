package io.orgledger.internal.tree;

import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.Page;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.proto.IdRun;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pins the pages of one layout that checkpoints are likely to delete during a whole scan: the tree,
 * and the newest runs of request ids. Each traversal records the misses that load in parallel next.
 */
public final class PagePreload {
  private final String key;
  private final PageStore pages;
  private final PagePins pins;
  private final Set<PageAddress> selected = new HashSet<>();

  public PagePreload(String key, PageStore pages, PagePins pins) {
    this.key = key;
    this.pages = pages;
    this.pins = pins;
  }

  public void pinPages(Node root, long maxEntryBytes, List<IdRun> runs, long maxIdBytes) {
    List<Node> leafParents = new ArrayList<>();
    boolean hasAllInnerNodes = pinInnerNodes(root, leafParents);
    pinNewestRuns(runs, maxIdBytes);
    pinLeaves(leafParents, maxEntryBytes);
    // Until then, a page that an earlier layout pinned may be below a node that is not loaded.
    if (hasAllInnerNodes) {
      pins.retainPages(selected);
    }
  }

  private boolean pinInnerNodes(Node node, List<Node> leafParents) {
    if (node.height() == 1) {
      leafParents.add(node);
      return true;
    }
    boolean complete = true;
    for (Item item : node.items().toList()) {
      complete &=
          pinPage(node.getAddress(key, item)) instanceof Node child
              && pinInnerNodes(child, leafParents);
    }
    return complete;
  }

  private void pinNewestRuns(List<IdRun> runs, long maxBytes) {
    long sizeBytes = 0;
    for (int index = runs.size() - 1; index >= 0; index--) {
      IdRun run = runs.get(index);
      sizeBytes += run.getSizeBytes();
      if (sizeBytes > maxBytes) {
        return;
      }
      PageAddress.listFilters(key, run).forEach(filter -> pinPage(filter.toIdPage()));
    }
  }

  private void pinLeaves(List<Node> parents, long maxBytes) {
    long sizeBytes = 0;
    for (Node parent : parents) {
      for (Item item : parent.items().toList()) {
        sizeBytes += item.getReference().getStateBytes();
        if (sizeBytes > maxBytes) {
          return;
        }
        if (pinPage(parent.getAddress(key, item)) instanceof Node leaf
            && item.getReference().getValuePageCount() > 0) {
          pinValues(leaf);
        }
      }
    }
  }

  private void pinValues(Node leaf) {
    for (Item item : leaf.items().toList()) {
      if (item.kind() == Item.Kind.REFERENCE) {
        pinPage(leaf.getAddress(key, item));
      }
    }
  }

  /** Returns the page, or null after recording a miss. */
  private @Nullable Page pinPage(PageAddress address) {
    selected.add(address);
    Page page = pages.find(address, pins, /* protect= */ false);
    if (page != null) {
      pins.pin(address, page);
    }
    return page;
  }
}
