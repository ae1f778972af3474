package io.orgledger.internal.direct;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.api.KeyPage;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists one page of keys. A cursor holds the store's token of a listing page, and the last name
 * returned from that page. A listing is ordered by shard and then by name, so it continues after
 * that name even if the head no longer exists.
 */
final class KeyPageReader {
  private static final int CHECKSUM_DIGITS = 16;

  private final int limit;
  private final List<String> keys = new ArrayList<>();
  private @Nullable String token;

  /** The name up to which the listing is skipped; empty once it has been passed. */
  private String lastName = "";

  KeyPageReader(@Nullable String cursor, int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("limit must be positive, got " + limit);
    }
    this.limit = limit;
    if (cursor != null) {
      String position = decodeCursor(cursor);
      int separatorIndex = position.indexOf('\n');
      lastName = position.substring(0, separatorIndex);
      token =
          separatorIndex + 1 == position.length() ? null : position.substring(separatorIndex + 1);
    }
  }

  void start(StoreOperation<KeyPage> operation) {
    operation.session.client.listPage(
        ObjectNames.HEAD_PREFIX, token, page -> addPage(operation, page));
  }

  private void addPage(StoreOperation<KeyPage> operation, Listed page) {
    Comparator<String> order = operation.session.listingOrder;
    // A foreign object may be in any shard, so it has no position in that order.
    List<String> names = page.names().stream().filter(ObjectNames::isHeadName).toList();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (!lastName.isEmpty() && order.compare(name, lastName) <= 0) {
        continue;
      }
      lastName = "";
      if (keys.size() == limit) {
        operation.complete(new KeyPage(keys, encodeCursor(names.get(index - 1), token)));
        return;
      }
      keys.add(ObjectNames.parseHeadName(name));
    }
    token = page.continuationToken();
    if (token == null || keys.size() == limit) {
      operation.complete(new KeyPage(keys, token == null ? null : encodeCursor("", token)));
    } else {
      operation.reportProgress();
      start(operation);
    }
  }

  private static String encodeCursor(String lastName, @Nullable String token) {
    String position = lastName + "\n" + Objects.requireNonNullElse(token, "");
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString((computeChecksum(position) + position).getBytes(UTF_8));
  }

  /** The checksum turns a damaged cursor into a clear error instead of a failing store request. */
  private static String decodeCursor(String cursor) {
    String problem = "cursor is not one that a key listing returned";
    String text;
    try {
      text = new String(Base64.getUrlDecoder().decode(cursor), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(problem, e);
    }
    String position = text.substring(Math.min(CHECKSUM_DIGITS, text.length()));
    if (!text.startsWith(computeChecksum(position)) || position.indexOf('\n') < 0) {
      throw new IllegalArgumentException(problem);
    }
    return position;
  }

  private static String computeChecksum(String position) {
    return HexFormat.of().toHexDigits(Text.computeHash(position));
  }
}
