package io.orgledger.internal.stream;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;

/**
 * The put of the encoded segment {@code body} into {@code slot}.
 *
 * @param mayHedge whether a hedge that is due now should be sent
 */
record SegmentPut(long slot, ByteString body, long hedgeDelayNanos, BooleanSupplier mayHedge) {}
