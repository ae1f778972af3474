package io.orgledger.internal.log;

import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import org.jspecify.annotations.Nullable;

/** One record of a key: either {@code delta} from the root, or a byte range of a run. */
record RecordFragment(
    String key,
    long round,
    Listing listing,
    long lastVersion,
    long nextDueMillis,
    @Nullable Delta delta,
    long runId,
    long offset,
    int length) {}
