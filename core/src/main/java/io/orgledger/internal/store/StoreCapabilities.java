package io.orgledger.internal.store;

/**
 * The properties in which stores differ, and that the code above {@link ObjectStore} must know.
 * What a store's dialect can hide is not listed here.
 *
 * @param maxDeleteCount the most objects that one request deletes
 */
public record StoreCapabilities(int maxDeleteCount) {
  public static final StoreCapabilities S3 = new StoreCapabilities(1000);
}
