package io.orgledger.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.api.KeyPartition;
import io.orgledger.api.Query;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.WorkStatuses;
import io.orgledger.server.http.Exchange;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The query parameters of listings. A cursor is base64url, so it needs no escaping in a URL. */
final class Paging {
  private static final int DEFAULT_LIMIT = 100;

  private Paging() {}

  /**
   * The query for one page of an organization's items, which go under the JSON member {@code name}.
   */
  record PageQuery<I, P, T>(
      String name,
      Query<I, P> query,
      I input,
      Function<P, List<T>> getItems,
      Function<P, String> getNextCursor,
      BiConsumer<JsonWriter, T> putItem) {
    void sendPage(OwnerCalls owner, Exchange exchange) {
      owner.runQuery(
          exchange,
          query,
          input,
          (json, page) ->
              putNextCursor(
                  json.putObjects(name, getItems.apply(page), putItem), getNextCursor.apply(page)));
    }
  }

  /** One kind of item that an organization lists, under the JSON member {@code name}. */
  record Listing<T>(
      String name,
      Query<PageRequest, Page> query,
      Function<Page, List<T>> getItems,
      BiConsumer<JsonWriter, T> putItem) {
    PageQuery<?, ?, ?> createQuery(PageRequest request) {
      return new PageQuery<>(name, query, request, getItems, Page::getNextCursor, putItem);
    }

    void sendPage(OwnerCalls owner, Exchange exchange) {
      createQuery(getRequest(exchange)).sendPage(owner, exchange);
    }
  }

  static PageRequest getRequest(Exchange exchange) {
    return PageRequest.newBuilder()
        .setLimit(getLimit(exchange))
        .setCursor(Objects.requireNonNullElse(getCursor(exchange), ""))
        .setPrefix(Objects.requireNonNullElse(exchange.getQueryParameter("prefix"), ""))
        .addAllStatuses(getStatuses(exchange))
        .build();
  }

  static int getLimit(Exchange exchange) {
    return exchange.getPositiveParameter("limit", DEFAULT_LIMIT, PagedScan.MAX_LIMIT);
  }

  static @Nullable String getCursor(Exchange exchange) {
    String encoded = exchange.getQueryParameter("cursor");
    if (encoded == null || encoded.isEmpty()) {
      return null;
    }
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(Base64.getUrlDecoder().decode(encoded)))
          .toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw newCursorError();
    }
  }

  static KeyPartition getPartition(Exchange exchange) {
    String text = exchange.getQueryParameter("partition");
    if (text == null) {
      return KeyPartition.ALL;
    }
    try {
      return KeyPartition.parse(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "partition", "be I/N, with N from 1 to 256 and I at most N", text);
    }
  }

  static InvalidInputException newCursorError() {
    return new InvalidInputException("cursor must be the next_cursor of an earlier page");
  }

  static void putNextCursor(JsonWriter json, @Nullable String cursor) {
    json.putText(
        "next_cursor",
        cursor == null || cursor.isEmpty()
            ? null
            : Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.getBytes(UTF_8)));
  }

  /** Parses {@code ?status=failed,parked}. Returns an empty list, which means all, without it. */
  static List<WorkStatus> getStatuses(Exchange exchange) {
    String text = exchange.getQueryParameter("status");
    List<WorkStatus> statuses = new ArrayList<>();
    if (text != null && !text.isEmpty()) {
      for (String name : text.split(",")) {
        statuses.add(WorkStatuses.parseStatus(name.strip()));
      }
    }
    return statuses;
  }
}
