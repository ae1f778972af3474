package io.orgledger.emulator.admin;

/**
 * Switches that make the emulator act like a defective or unusual store.
 *
 * @param ignoreIfMatch writes succeed whatever their {@code If-Match} header says
 * @param ignoreIfNoneMatch puts succeed whatever their {@code If-None-Match} header says
 * @param listPageSize the most keys in a LIST response, from 1 to 1,000
 */
public record Behavior(boolean ignoreIfMatch, boolean ignoreIfNoneMatch, int listPageSize) {
  public static final Behavior DEFAULT = new Behavior(false, false, 1000);

  public Behavior {
    if (listPageSize < 1 || listPageSize > 1000) {
      throw new IllegalArgumentException("list_page_size must be 1 to 1000, got " + listPageSize);
    }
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
