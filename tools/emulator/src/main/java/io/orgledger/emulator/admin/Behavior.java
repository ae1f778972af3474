package io.orgledger.emulator.admin;

/**
 * Switches that make the emulator act like a defective or unusual store.
 *
 * @param ignoreIfMatch writes succeed whatever their {@code If-Match} header says
 * @param ignoreIfNoneMatch puts succeed whatever their {@code If-None-Match} header says
 * @param listPageSize the most keys in a LIST response, at most 1,000; 0 selects that maximum
 */
public record Behavior(boolean ignoreIfMatch, boolean ignoreIfNoneMatch, int listPageSize) {
  private static final int MAX_PAGE_SIZE = 1000;
  public static final Behavior DEFAULT = new Behavior(false, false, MAX_PAGE_SIZE);

  public Behavior {
    if (listPageSize < 0 || listPageSize > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException("list_page_size must be 0 to 1000, got " + listPageSize);
    }
    listPageSize = listPageSize == 0 ? MAX_PAGE_SIZE : listPageSize;
  }

  public Behavior withIgnoreIfMatch(boolean ignore) {
    return new Behavior(ignore, ignoreIfNoneMatch, listPageSize);
  }

  public Behavior withIgnoreIfNoneMatch(boolean ignore) {
    return new Behavior(ignoreIfMatch, ignore, listPageSize);
  }

  public Behavior withListPageSize(int pageSize) {
    return new Behavior(ignoreIfMatch, ignoreIfNoneMatch, pageSize);
  }
}
