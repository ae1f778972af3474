package io.orgledger.ledger.storage;

import com.google.protobuf.MessageLite;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.value.InvalidInputException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a listing. A page ends at its limit, at a size, or after a number of scanned
 * items, so neither large values nor a filter that matches nothing can stall the protocol thread.
 *
 * @param reader returns the first items of a range, in the order of the listing
 * @param namer returns an item's name within the range
 * @param sizer returns an item's stored bytes, which stay in memory until the page is complete
 * @param descending whether {@code reader} returns the highest names first
 */
public record PagedScan<T>(
    BiFunction<NameRange, Integer, List<T>> reader,
    Function<T, String> namer,
    ToIntFunction<T> sizer,
    boolean descending) {
  public static final int MAX_LIMIT = 1000;

  /** With one more value of the largest size, this still fits a query's result. */
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private static final int MAX_SCANNED_COUNT = 5000;

  /** Small, because each item may have 8 MiB. */
  private static final int CHUNK_LENGTH = 4;

  public static PagedScan<Entry> ofEntries(StateView view, boolean descending) {
    return new PagedScan<>(
        descending ? view::scanReverse : view::scan,
        Entry::name,
        entry -> entry.value().length,
        descending);
  }

  /** Converts an item. Returns null to filter it out. */
  public interface Converter<T, M> {
    @Nullable M convertItem(T item);
  }

  /** Passes a page of {@code range} to {@code page}. Returns the next cursor; empty at the end. */
  public <M extends MessageLite> String readPage(
      NameRange range, PageRequest request, Converter<T, M> converter, Consumer<M> page) {
    if (request.getLimit() < 1 || request.getLimit() > MAX_LIMIT) {
      throw new InvalidInputException(
          "limit", "be from 1 to " + MAX_LIMIT, Integer.toString(request.getLimit()));
    }
    String cursor = request.getCursor();
    int itemCount = 0;
    int scannedCount = 0;
    long byteCount = 0;
    List<T> chunk;
    do {
      chunk = reader.apply(getRemainder(range, cursor), CHUNK_LENGTH);
      for (T item : chunk) {
        if (itemCount == request.getLimit()
            || byteCount >= MAX_PAGE_BYTES
            || scannedCount++ == MAX_SCANNED_COUNT) {
          return cursor;
        }
        M message = converter.convertItem(item);
        if (message != null) {
          page.accept(message);
          itemCount++;
        }
        byteCount +=
            Math.max(sizer.applyAsInt(item), message == null ? 0 : message.getSerializedSize());
        cursor = namer.apply(item);
      }
    } while (chunk.size() == CHUNK_LENGTH);
    return "";
  }

  private NameRange getRemainder(NameRange range, String cursor) {
    if (cursor.isEmpty()) {
      return range;
    }
    return descending ? range.before(cursor) : range.after(cursor);
  }
}
