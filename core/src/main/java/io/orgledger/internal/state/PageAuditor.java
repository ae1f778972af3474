package io.orgledger.internal.state;

import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.state.KeyState.PageFailure;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Walks the pages that a snapshot reaches, to verify them or to find those that it does not. */
public final class PageAuditor {
  private static final int MAX_READ_COUNT = 8;

  private final PageStore pages;
  private final String key;
  private final boolean verifies;
  private final Consumer<Audit> callback;
  private final Set<String> reachableNames = new HashSet<>();
  private final SortedMap<String, PageFailure> failures = new TreeMap<>();
  private final Deque<Visit> visits = new ArrayDeque<>();
  private int readCount;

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

  /** A page to read, and the check of its contents against its reference. */
  private record Visit(PageAddress address, Predicate<Page> matchesReference) {}

  private PageAuditor(PageStore pages, String key, boolean verifies, Consumer<Audit> callback) {
    this.pages = pages;
    this.key = key;
    this.verifies = verifies;
    this.callback = callback;
  }

  /** Reads every page of {@code layout}. The callback runs at once if there is none. */
  static void verifyPages(PageStore pages, String key, Layout layout, Consumer<Audit> callback) {
    new PageAuditor(pages, key, true, callback).walk(layout);
  }

  /** Like {@link #verifyPages}, but reads only the pages that reference others. */
  static void findPages(PageStore pages, String key, Layout layout, Consumer<Audit> callback) {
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
    startReads();
  }

  private void visitChildren(Node node) {
    for (Item item : node.items().toList()) {
      if (item.kind() == Item.Kind.REFERENCE) {
        boolean hasReferences =
            node.height() > 1 || (!node.isLeaf() && item.getReference().getValuePageCount() > 0);
        addVisit(node.getAddress(key, item), hasReferences, page -> matchesItem(page, item));
      }
    }
  }

  private void addVisit(PageAddress address, boolean hasReferences, Predicate<Page> check) {
    if (reachableNames.add(address.getObjectName()) && (verifies || hasReferences)) {
      visits.push(new Visit(address, check));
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

  private void startReads() {
    while (readCount < MAX_READ_COUNT && !visits.isEmpty()) {
      Visit visit = visits.pop();
      readCount++;
      pages.read(
          visit.address(), page -> checkPage(visit, page), failure -> addFailure(visit, failure));
    }
    if (readCount == 0) {
      callback.accept(new Audit(reachableNames, failures));
    }
  }

  private void checkPage(Visit visit, Page page) {
    if (!visit.matchesReference().test(page)) {
      String reason = "object " + visit.address().getObjectName() + ": differs from its reference";
      addFailure(visit, new PageFailure(reason, false));
      return;
    }
    if (page instanceof Node node) {
      visitChildren(node);
    }
    readCount--;
    startReads();
  }

  private void addFailure(Visit visit, PageFailure failure) {
    failures.put(visit.address().getObjectName(), failure);
    readCount--;
    startReads();
  }
}
