package io.orgledger.internal.standby;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * States that a standby needs a copy of {@code key}, unless it has {@code version}. It is stored as
 * an empty object, whose name has the version so that no delayed deletion removes a later request.
 */
public record CopyRequest(String key, long version) {
  private static final Pattern NAME = Pattern.compile("(.+)\\.([0-9]{1,18})");

  String getObjectName(String prefix) {
    return prefix + ObjectNames.encodeText(key) + "." + version;
  }

  /** Lists the requests under {@code prefix}, and ignores other objects. */
  static void listRequests(StoreClient store, String prefix, Consumer<List<CopyRequest>> callback) {
    store.listAll(prefix, names -> callback.accept(parseNames(prefix, names)));
  }

  /** Like the above, but reads no further page once it has {@code minCount} requests. */
  static void listRequests(
      StoreClient store, String prefix, int minCount, Consumer<List<CopyRequest>> callback) {
    listPages(store, prefix, /* token= */ null, minCount, new ArrayList<>(), callback);
  }

  private static void listPages(
      StoreClient store,
      String prefix,
      @Nullable String token,
      int minCount,
      List<CopyRequest> requests,
      Consumer<List<CopyRequest>> callback) {
    store.listPage(
        prefix,
        token,
        page -> {
          requests.addAll(parseNames(prefix, page.names()));
          if (page.continuationToken() == null || requests.size() >= minCount) {
            callback.accept(requests);
          } else {
            listPages(store, prefix, page.continuationToken(), minCount, requests, callback);
          }
        });
  }

  private static List<CopyRequest> parseNames(String prefix, List<String> names) {
    return names.stream().flatMap(name -> parseName(name.substring(prefix.length()))).toList();
  }

  private static Stream<CopyRequest> parseName(String relativeName) {
    Matcher matcher = NAME.matcher(relativeName);
    return matcher.matches()
        ? ObjectNames.parseMarkerNames("", List.of(matcher.group(1))).stream()
            .map(key -> new CopyRequest(key, Long.parseLong(matcher.group(2))))
        : Stream.empty();
  }
}
