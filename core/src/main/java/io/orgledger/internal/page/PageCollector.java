package io.orgledger.internal.page;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectNames;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the pages of one key that no head references or ever will (safety rule 12). */
public record PageCollector(PageStore pages, String key) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageCollector.class);

  /** Deletes the pages below {@code root}, a whole tree that a saved checkpoint has dropped. */
  public void deleteTree(Node root) {
    PageAuditor.findPages(
        pages,
        key,
        Layout.ofTree(root),
        audit -> pages.deleteObjects(audit.reachableNames().stream().sorted().toList(), () -> {}));
  }

  /** Deletes the pages of rounds below {@code round} that the saved {@code layout} lacks. */
  public void collectEarlierRounds(long round, Layout layout) {
    collectEarlierRounds(round, layout, () -> {});
  }

  private void collectEarlierRounds(long round, Layout layout, Runnable onDone) {
    PageAuditor.findPages(
        pages,
        key,
        layout,
        audit ->
            pages.listObjects(
                key,
                names ->
                    pages.deleteObjects(
                        names.stream().filter(name -> audit.isCollectable(name, round)).toList(),
                        onDone)));
  }

  /** Like {@link #collectEarlierRounds}, for a replica that may have lost the key. */
  public void collectFromHead() {
    collectFromHead(() -> {});
  }

  public void collectFromHead(Runnable onDone) {
    readLayout((head, layout) -> collectEarlierRounds(head.getRound(), layout, onDone), onDone);
  }

  /**
   * Deletes those {@code names} up to {@code round} that the head does not reach. {@code
   * onCollected} does not run if the head or a page of its tree is unreadable.
   */
  public void collectListed(long round, List<String> names, Runnable onCollected) {
    readLayout(
        (head, layout) ->
            PageAuditor.findPages(
                pages,
                key,
                layout,
                audit ->
                    pages.deleteObjects(
                        names.stream()
                            .filter(name -> audit.isCollectable(name, round + 1))
                            .toList(),
                        audit.failures().isEmpty() ? onCollected : () -> {})),
        () -> {});
  }

  /**
   * Deletes the unreachable pages of every round, except the {@code unpublished} ones, and reports
   * whether it could. Only the holder of {@code round} may call this, and it must start no
   * checkpoint meanwhile.
   */
  public void collectAll(
      long round, Supplier<Set<String>> unpublished, Consumer<Boolean> callback) {
    Runnable onFailure = () -> callback.accept(false);
    // The head is read after the listing. If it is still at this round, then no listed page is a
    // successor's, and one with a higher round was left by an import that failed.
    pages.listObjects(
        key,
        names ->
            readLayout(
                (head, layout) -> {
                  if (head.getRound() == round) {
                    deleteUnreachable(names, layout, unpublished.get(), callback);
                  } else {
                    onFailure.run();
                  }
                },
                onFailure));
  }

  private void deleteUnreachable(
      List<String> names, Layout layout, Set<String> keptNames, Consumer<Boolean> callback) {
    PageAuditor.findPages(
        pages,
        key,
        layout,
        audit -> {
          if (!audit.failures().isEmpty()) {
            warnUnreadable(audit.failures().values().iterator().next().reason());
            callback.accept(false);
            return;
          }
          pages.deleteObjects(
              names.stream()
                  .filter(
                      name ->
                          ObjectNames.parsePageRound(name).isPresent()
                              || ObjectKind.fromName(name) == ObjectKind.PROBE)
                  .filter(name -> !audit.reachableNames().contains(name))
                  .filter(name -> !keptNames.contains(name))
                  .toList(),
              () -> pages.checkDeletionsPermanent(key, callback));
        });
  }

  private void readLayout(BiConsumer<Head, Layout> onRead, Runnable onFailure) {
    String headName = ObjectNames.getHeadName(key);
    pages.readObject(
        headName,
        body -> {
          Head head;
          Layout layout;
          try {
            head = ObjectFormat.HEAD.decode(headName, body, Head.parser());
            layout = Layout.decode(headName, head.getSnapshot());
          } catch (CorruptObjectException e) {
            warnUnreadable(String.valueOf(e.getMessage()));
            onFailure.run();
            return;
          }
          onRead.accept(head, layout);
        });
  }

  private void warnUnreadable(String reason) {
    LOGGER.warn(
        "key \"{}\": cannot find its unreachable pages: {}", Text.escapeForLog(key), reason);
  }
}
