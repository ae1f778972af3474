package io.orgledger.internal.page;

import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Walks the pages that a snapshot reaches, to verify them or to find those that it does not. */
public final class PageAuditor {

  private final PageReadStack reads;
  private final String key;
  private final boolean verifies;
  private final Set<String> reachableNames = new HashSet<>();
  private final SortedMap<String, PageFailure> failures = new TreeMap<>();

  /**
   * The outcome of a walk.
   *
   * @param reachableNames complete only if {@code failures} is empty
   * @param failures by object name
   */
  public record Audit(Set<String> reachableNames, SortedMap<String, PageFailure> failures) {
    /**
     * Returns whether safety rule 12 lets anyone delete the page {@code objectName}, given that the
     * audited snapshot was saved in a head of {@code headRound}.
     */
    public boolean isCollectable(String objectName, long headRound) {
      return failures.isEmpty()
          && !reachableNames.contains(objectName)
          && ObjectNames.parsePageRound(objectName).orElse(headRound) < headRound;
    }
  }

  private PageAuditor(PageStore pages, String key, boolean verifies, Consumer<Audit> callback) {
    this.key = key;
    this.verifies = verifies;
    reads = new PageReadStack(pages, () -> callback.accept(new Audit(reachableNames, failures)));
  }

  /** Estimates the heap of the pages that a verification of {@code snapshot} reads at once. */
  public static long estimateVerificationBytes(String key, Snapshot snapshot)
      throws CorruptObjectException {
    Layout layout = Layout.decode(ObjectNames.getHeadName(key), snapshot);
    long totalBytes =
        Node.sumItems(layout.root().items().toList()).getStateBytes()
            + layout.idRuns().stream().mapToLong(IdRun::getSizeBytes).sum();
    long pageBytes = Math.max(layout.estimateLargestPageBytes(), StateSettings.DEFAULT.pageBytes());
    // The response, and the decoded page.
    return 2 * Math.max(0, Math.min(totalBytes, PageReadStack.MAX_RUNNING_COUNT * pageBytes));
  }

  /** Reads every page of {@code layout}. The callback runs at once if there is none. */
  public static void verifyPages(
      PageStore pages, String key, Layout layout, Consumer<Audit> callback) {
    new PageAuditor(pages, key, true, callback).walk(layout);
  }

  /** Like {@link #verifyPages}, but reads only the pages that reference others. */
  public static void findPages(
      PageStore pages, String key, Layout layout, Consumer<Audit> callback) {
    new PageAuditor(pages, key, false, callback).walk(layout);
  }

  private void walk(Layout layout) {
    for (IdRun run : layout.idRuns()) {
      for (IdRun.Page page : run.getPagesList()) {
        addVisit(
            PageAddress.ofFilter(key, run.getRound(), page).toIdPage(),
            false,
            records -> ((IdRecords) records).getSortKey(0) == page.getFirstKey());
      }
    }
    visitChildren(layout.root());
    reads.startReads();
  }

  private void visitChildren(Node node) {
    for (Item item : node.items().toList()) {
      if (item.kind() == Item.Kind.REFERENCE) {
        addVisit(
            node.getAddress(key, item),
            node.hasGrandchildren(item),
            page -> matchesItem(page, item));
      }
    }
  }

  private void addVisit(PageAddress address, boolean hasReferences, Predicate<Page> check) {
    if (reachableNames.add(address.getObjectName()) && (verifies || hasReferences)) {
      reads.pushRead(
          address,
          page -> checkPage(address, page, check),
          failure -> failures.put(address.getObjectName(), failure));
    }
  }

  private static boolean matchesItem(Page page, Item item) {
    PageReference reference = item.getReference();
    if (!(page instanceof Node node)) {
      return item.nameBytes() + (long) ((Page.Value) page).bytes().size()
          == reference.getStateBytes();
    }
    return node.items().getName(0).equals(item.name())
        && Node.sumItems(node.items().toList())
            .setRound(reference.getRound())
            .setPageId(reference.getPageId())
            .build()
            .equals(reference);
  }

  private void checkPage(PageAddress address, Page page, Predicate<Page> matchesReference) {
    String name = address.getObjectName();
    if (!matchesReference.test(page)) {
      failures.put(name, new PageFailure("object " + name + ": differs from its reference", false));
    } else if (page instanceof Node node) {
      visitChildren(node);
    }
  }
}
