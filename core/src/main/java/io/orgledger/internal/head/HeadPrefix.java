package io.orgledger.internal.head;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the start of a head, so that a reader can reserve memory before it gets a large one. */
public final class HeadPrefix {
  /** Only a head with carried writes is larger. */
  private static final int PREFIX_BYTES = ReadReservation.MAX_UNRESERVED_BYTES;

  private HeadPrefix() {}

  public static GetRequest createRequest(String key) {
    return GetRequest.ofRange(ObjectNames.getHeadName(key), 0, PREFIX_BYTES);
  }

  /** Reads the whole head unless it has {@code knownEtag}; a large one within {@code memory}. */
  public static void readHead(
      StoreClient store,
      String key,
      @Nullable String knownEtag,
      ReadReservation memory,
      Consumer<GetResult> callback) {
    String name = ObjectNames.getHeadName(key);
    store.get(
        new GetRequest(name, 0, PREFIX_BYTES, knownEtag),
        prefix -> {
          long sizeBytes = estimateLargeHeadBytes(prefix);
          if (sizeBytes == 0) {
            callback.accept(prefix);
          } else {
            memory.reserveBytes(
                ReadReservation.estimateHeapBytes(sizeBytes),
                () -> store.get(GetRequest.of(name), callback));
          }
        });
  }

  /** Returns the approximate size of the head, or 0 unless {@code result} is only its prefix. */
  public static long estimateLargeHeadBytes(GetResult result) {
    if (!(result instanceof Found found) || found.body().size() != PREFIX_BYTES) {
      return 0;
    }
    CodedInputStream input = found.body().substring(ObjectFormat.HEADER_BYTES).newCodedInput();
    try {
      for (int tag = input.readTag();
          WireFormat.getTagFieldNumber(tag) != Head.SNAPSHOT_FIELD_NUMBER;
          tag = input.readTag()) {
        input.skipField(tag);
      }
      return Math.max(PREFIX_BYTES, input.readRawVarint32());
    } catch (IOException e) {
      // The checksum of the whole head reports the damage.
      return PREFIX_BYTES;
    }
  }
}
