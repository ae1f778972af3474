package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.TreeNode;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the pages of one key from another store, and verifies them. All copies get one round, so
 * that the target collects them like pages of its own (safety rule 12).
 */
public final class PageCopier {
  private final String key;
  private final long round;
  private final StoreClient source;
  private final Uploader target;
  private final ConcurrencyLimiter<Runnable> transfers;

  /** Outlasts an attempt, so the copy of a busy key converges while its holder replaces pages. */
  private final Set<Long> copiedPageIds = new HashSet<>();

  /** {@code transfers} runs the transfer of one page as each task, and may be shared. */
  public PageCopier(
      String key,
      long round,
      StoreClient source,
      Uploader target,
      ConcurrencyLimiter<Runnable> transfers) {
    this.key = key;
    this.round = round;
    this.source = source;
    this.target = target;
    this.transfers = transfers;
  }

  /** Passes on {@code snapshot} with references to the copies. One call may run at a time. */
  public void copyPages(
      Snapshot snapshot, Consumer<Snapshot> onCopied, Consumer<PageFailure> onFailure) {
    Snapshot.Builder copy = snapshot.toBuilder();
    var attempt = new Attempt(() -> onCopied.accept(copy.build()), onFailure);
    try {
      if (snapshot.getBuffer().getCleared()) {
        copy.clearRoot();
      } else if (snapshot.hasRoot()) {
        Node root = Node.decode(ObjectNames.getHeadName(key), snapshot.getRoot());
        copy.setRoot(attempt.copyChildren(root));
      }
    } catch (CorruptObjectException e) {
      attempt.failure = new PageFailure(String.valueOf(e.getMessage()), /* absent= */ false);
    }
    for (IdRun.Builder run : copy.getIdRunsBuilderList()) {
      PageAddress.listFilters(key, run.build())
          .forEach(filter -> attempt.addPage(filter.toIdPage(), /* hasReferences= */ false));
      run.setRound(round);
    }
    attempt.finishTask();
  }

  private final class Attempt {
    private final Runnable onCopied;
    private final Consumer<PageFailure> onFailure;
    private int taskCount = 1;
    private @Nullable PageFailure failure;

    Attempt(Runnable onCopied, Consumer<PageFailure> onFailure) {
      this.onCopied = onCopied;
      this.onFailure = onFailure;
    }

    /**
     * Adds the pages that {@code node} references, and returns it with references to the copies.
     */
    TreeNode copyChildren(Node node) {
      List<Item> items = new ArrayList<>();
      for (Item item : node.items().toList()) {
        if (item.kind() == Item.Kind.REFERENCE) {
          addPage(node.getAddress(key, item), node.hasGrandchildren(item));
          items.add(item.withReference(item.getReference().toBuilder().setRound(round).build()));
        } else {
          items.add(item);
        }
      }
      return new Node(node.height(), SortedItems.of(items)).encode();
    }

    void addPage(PageAddress address, boolean hasReferences) {
      if (hasReferences || !copiedPageIds.contains(address.pageId())) {
        taskCount++;
        transfers.submitTask(() -> readPage(address, hasReferences));
      }
    }

    private void readPage(PageAddress address, boolean hasReferences) {
      if (failure != null) {
        finishTransfer(failure);
        return;
      }
      String name = address.getObjectName();
      Uploader.getContent(
          source::get,
          GetRequest.of(name),
          result -> {
            if (!(result instanceof Found found)) {
              finishTransfer(new PageFailure("object " + name + " is missing", /* absent= */ true));
              return;
            }
            try {
              Page page = PageCodec.decode(address, found.body());
              writePage(
                  address.pageId(),
                  hasReferences
                      ? PageCodec.encodeFrame(
                          address.pageId(),
                          PageFrame.newBuilder().setNode(copyChildren((Node) page)))
                      : found.body());
            } catch (CorruptObjectException e) {
              finishTransfer(new PageFailure(String.valueOf(e.getMessage()), /* absent= */ false));
            }
          });
    }

    private void writePage(long pageId, ByteString body) {
      if (copiedPageIds.contains(pageId)) {
        finishTransfer(null);
        return;
      }
      String name = ObjectNames.getPageName(key, round, pageId);
      target.uploadObject(
          name,
          body,
          () -> false,
          isStored -> {
            if (isStored) {
              copiedPageIds.add(pageId);
            }
            finishTransfer(
                isStored
                    ? null
                    : new PageFailure(
                        "the put of object " + name + " was abandoned", /* absent= */ true));
          });
    }

    private void finishTransfer(@Nullable PageFailure newFailure) {
      failure = failure == null ? newFailure : failure;
      transfers.finishTask();
      finishTask();
    }

    void finishTask() {
      if (--taskCount > 0) {
        return;
      }
      if (failure == null) {
        onCopied.run();
      } else {
        onFailure.accept(failure);
      }
    }
  }
}
