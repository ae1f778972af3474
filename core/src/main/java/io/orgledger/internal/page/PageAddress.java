package io.orgledger.internal.page;

import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page object or a byte range of one, with the contents that its referrer expects.
 *
 * @param height of a tree node, and 0 for other kinds
 * @param length 0 for a node, unless it is an {@link #toExcerpt excerpt}; for a value, the size of
 *     its entry; for a whole id page, the length of its filter
 */
public record PageAddress(
    String key, long round, long pageId, Kind kind, int height, int offset, int length) {

  /** The type of {@link Page} that an address decodes to. */
  public enum Kind {
    NODE,
    VALUE,
    ID_FILTER,
    ID_BLOCK,
    /** All records of an id page. */
    ID_PAGE
  }

  public static PageAddress ofNode(String key, PageReference reference, int height) {
    return new PageAddress(
        key, reference.getRound(), reference.getPageId(), Kind.NODE, height, 0, 0);
  }

  public static PageAddress ofValue(String key, PageReference reference) {
    int entryBytes = (int) Math.max(0, Math.min(reference.getStateBytes(), Integer.MAX_VALUE));
    return new PageAddress(
        key, reference.getRound(), reference.getPageId(), Kind.VALUE, 0, 0, entryBytes);
  }

  public static PageAddress ofFilter(String key, long round, IdRun.Page page) {
    return new PageAddress(
        key, round, page.getPageId(), Kind.ID_FILTER, 0, 0, page.getFilterLength());
  }

  /** Returns the filter address of each page of {@code run}. */
  public static List<PageAddress> listFilters(String key, IdRun run) {
    return run.getPagesList().stream().map(page -> ofFilter(key, run.getRound(), page)).toList();
  }

  /** Returns a block of the id page whose {@code filter} has this address. */
  public PageAddress toBlock(IdPageFilter filter, int block) {
    int blockOffset = filter.getBlockOffset(block);
    int blockLength = filter.getBlockOffset(block + 1) - blockOffset;
    return new PageAddress(key, round, pageId, Kind.ID_BLOCK, 0, length + blockOffset, blockLength);
  }

  /** Returns the whole id page whose filter this is. */
  public PageAddress toIdPage() {
    return new PageAddress(key, round, pageId, Kind.ID_PAGE, 0, 0, length);
  }

  /** Returns an excerpt of this leaf. Its unique {@code excerptId} keeps its reservation apart. */
  PageAddress toExcerpt(int excerptId, long heapBytes) {
    return new PageAddress(key, round, pageId, Kind.NODE, 0, excerptId, Math.toIntExact(heapBytes));
  }

  boolean isExcerpt() {
    return kind == Kind.NODE && length > 0;
  }

  /** Returns the leaf of an excerpt, and otherwise this address. */
  PageAddress toStoredPage() {
    return isExcerpt() ? new PageAddress(key, round, pageId, Kind.NODE, 0, 0, 0) : this;
  }

  /** Estimates the heap of the decoded page. Only the size of a value is known exactly. */
  long estimateBytes(int nodeBytes) {
    return switch (kind) {
      case NODE -> isExcerpt() ? length : nodeBytes;
      case VALUE, ID_FILTER -> length;
      case ID_BLOCK -> 2L * length;
      // A filter has about two bytes for each record.
      case ID_PAGE -> 16L * length;
    };
  }

  public String getObjectName() {
    return ObjectNames.getPageName(key, round, pageId);
  }

  GetRequest toGetRequest() {
    return kind == Kind.ID_PAGE || kind == Kind.VALUE
        ? GetRequest.of(getObjectName())
        : GetRequest.ofRange(getObjectName(), offset, length);
  }

  @Override
  public int hashCode() {
    // Page ids are random, and an enum's hash code would differ between runs.
    return Long.hashCode(pageId) + offset;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PageAddress address
        && pageId == address.pageId
        && round == address.round
        && kind == address.kind
        && height == address.height
        && offset == address.offset
        && length == address.length
        && key.equals(address.key);
  }
}
