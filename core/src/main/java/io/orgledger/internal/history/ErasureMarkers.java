package io.orgledger.internal.history;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The empty objects that name saved erasures. Under {@link ObjectNames#ERASURE_MARKER_PREFIX} they
 * last until the first sweep (safety rule 52): the archive gets an erasure's own record seconds
 * after the erasure is answered, so the feed lists these.
 */
public final class ErasureMarkers {
  private static final Pattern NAME = Pattern.compile("(.+)\\.([0-9]{1,18})");

  /** States that an erasure of {@code key} with the causal time {@code time} is saved. */
  public record Marker(String key, long time) {
    public String getObjectName(String prefix) {
      return getKeyPrefix(prefix, key) + time;
    }
  }

  private ErasureMarkers() {}

  private static String getKeyPrefix(String prefix, String key) {
    return prefix + ObjectNames.encodeText(key) + ".";
  }

  public static void listMarkers(
      StoreClient store, String prefix, Consumer<List<Marker>> callback) {
    store.listAll(prefix, names -> callback.accept(parseNames(prefix, names)));
  }

  /** The archive must have no record of {@code key} before {@code maxTime}. */
  static void deleteMarkers(StoreClient store, String key, long maxTime, Runnable onDeleted) {
    String prefix = ObjectNames.ERASURE_MARKER_PREFIX;
    store.listAll(
        getKeyPrefix(prefix, key),
        names ->
            store.deleteAll(
                parseNames(prefix, names).stream()
                    .filter(marker -> marker.time() <= maxTime)
                    .map(marker -> marker.getObjectName(prefix))
                    .toList(),
                onDeleted));
  }

  /** Ignores foreign objects. */
  private static List<Marker> parseNames(String prefix, List<String> names) {
    List<Marker> markers = new ArrayList<>();
    for (String name : names) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        ObjectNames.parseMarkerNames(prefix, List.of(matcher.group(1)))
            .forEach(key -> markers.add(new Marker(key, Long.parseLong(matcher.group(2)))));
      }
    }
    return markers;
  }
}
