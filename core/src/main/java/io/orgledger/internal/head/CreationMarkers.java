package io.orgledger.internal.head;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;

/**
 * An empty object for each key, which tells a deleted head from a key that has never existed
 * (safety rule 8). It is put after the key's first head and before the key's first answer, and is
 * never deleted. A head that is absent after its marker was found is therefore damage. See
 * journal/decisions/ownership/creation-marker.md.
 */
public final class CreationMarkers {
  private CreationMarkers() {}

  /** Returns whether this process puts markers. It reads them at every feature level. */
  public static boolean isEnabled(StoreClient store) {
    return store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3);
  }

  public static GetRequest createRequest(String key) {
    return GetRequest.of(ObjectNames.getCreationMarkerName(key));
  }

  /**
   * Puts the marker of {@code key}, which must be known to have had a head.
   *
   * @param hedgeDelayNanos see {@link StoreClient#compareAndSwap}
   */
  public static void putMarker(
      StoreClient store, String key, long hedgeDelayNanos, Runnable onStored) {
    // Either result means that the object exists.
    store.compareAndSwap(
        ObjectNames.getCreationMarkerName(key),
        ByteString.EMPTY,
        /* expectedEtag= */ null,
        hedgeDelayNanos,
        result -> onStored.run());
  }

  /** Like {@link #putMarker}, but with one GET and no put if the marker exists. */
  public static void ensureMarker(StoreClient store, String key, Runnable onStored) {
    store.get(
        createRequest(key),
        result -> {
          if (result instanceof Found) {
            onStored.run();
          } else {
            putMarker(store, key, /* hedgeDelayNanos= */ 0, onStored);
          }
        });
  }

  public static String describeDeletedHead(String key) {
    return "object " + ObjectNames.getHeadName(key) + ": absent, but its key was created";
  }
}
