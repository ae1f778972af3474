package io.orgledger.internal.execution;

import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.function.Consumer;

/** Routes a write to its key's holder, as {@code ReplicaProtocol.submit} does. */
@FunctionalInterface
public interface Submitter {
  void submit(Request request, long timeoutNanos, Consumer<Response> callback);
}
