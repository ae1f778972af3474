package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one stream as a {@link SlotScan} sees them. Each {@code client} is one of the
 * regional bucket, and ends the request.
 */
interface SlotSource {
  /**
   * Why the requests have no result.
   *
   * @param damage null if the scanned root has been replaced
   * @param isTransient whether the return of a bucket, or the seal of the log, ends the failure
   */
  record Failure(@Nullable String damage, boolean isTransient) {}

  /** Lists at least the slots whose segments were saved before this call. */
  void listSlots(StoreClient client, String prefix, Consumer<List<String>> callback);

  /** Like {@link #listSlots}, but may end and run {@code onTimeout}. */
  void listSlotsWithin(
      StoreClient client,
      String prefix,
      long timeoutNanos,
      Consumer<List<String>> callback,
      Runnable onTimeout);

  /**
   * Reports the slot's segment, which may be unsaved; a tombstone if the segment can never be
   * saved; or null if the segment was not saved before this call.
   */
  void getSlot(StoreClient client, String name, Consumer<@Nullable Found> callback);

  /** Reports the slot's segment, or a tombstone once that segment can never be saved. */
  void putTombstone(
      StoreClient client, String name, boolean isDoubled, Consumer<@Nullable Found> callback);

  /**
   * Reports true if one of the segments {@code names}, which {@link #getSlot} has returned, is
   * saved, and false if none was saved before this call.
   */
  void checkAnySaved(StoreClient client, List<String> names, Consumer<Boolean> callback);

  /** Returns and clears the failure for which the latest requests have reported nothing. */
  @Nullable Failure takeFailure();

  /** Returns whether an operator has accepted that saved segments are gone. */
  boolean isLossDeclared();
}
