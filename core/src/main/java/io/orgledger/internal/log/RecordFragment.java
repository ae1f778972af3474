package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Listing;
import org.jspecify.annotations.Nullable;

/** One record of a key: either {@code encodedDelta} from the root, or a range of a run. */
record RecordFragment(
    String key,
    long round,
    Listing listing,
    long lastVersion,
    long nextDueMillis,
    @Nullable ByteString encodedDelta,
    long runId,
    long offset,
    int length) {}
