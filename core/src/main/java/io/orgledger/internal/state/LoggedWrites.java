package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Delta;

/**
 * An immutable copy of a state's writes after its base version, {@code afterVersion}.
 *
 * @param delta the encoded {@link Delta}, which shares the large values with the state
 * @param copiedBytes the part of {@code delta} that the state does not share
 */
public record LoggedWrites(
    long afterVersion, long lastVersion, long nextDueMillis, ByteString delta, int copiedBytes) {}
