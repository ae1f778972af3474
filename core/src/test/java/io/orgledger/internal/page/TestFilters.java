package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.IdFilter;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.stream.LongStream;

/** Builds filters without a page object. */
final class TestFilters {
  private TestFilters() {}

  static IdRecords createSortedRecords(LongStream ids) {
    IdRecords records = new IdRecords(0);
    ids.mapToObj(id -> Request.newBuilder().setIdHigh(id).build())
        .forEach(request -> records.append(StoredRequest.of(request, ByteString.EMPTY), 1, false));
    return records.sort();
  }

  static QuotientFilter createFilter(IdRecords records, int blockIdCount) {
    IdFilter.Builder filter = QuotientFilter.encode(records);
    for (int start = 0; start < records.getCount(); start += blockIdCount) {
      filter.addBlockIdCounts(Math.min(blockIdCount, records.getCount() - start));
      filter.addBlockLengths(1);
    }
    try {
      return QuotientFilter.decode("page", filter.build());
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }
}
