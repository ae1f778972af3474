package io.orgledger.internal.store;

/**
 * A listing of one shard for a caller that needs only the first names. A page of 1,000 names has
 * about 300 KB.
 */
public final class ShortListing {
  /** Starts a listing like a null token, and asks for a first page of {@link #NAME_COUNT} names. */
  public static final String START_TOKEN = "\0short";

  public static final int NAME_COUNT = 8;

  private ShortListing() {}
}
