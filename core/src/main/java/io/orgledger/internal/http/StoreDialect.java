package io.orgledger.internal.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaders;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreCapabilities;
import io.vertx.core.Future;
import io.vertx.core.Timer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API of one shard: its requests, their signatures, and the meaning of its responses.
 * {@link HttpObjectStore} has everything else, and builds, signs and parses on its store thread.
 * Names are relative to the shard's prefix. {@code toString} names the shard in log lines.
 */
public interface StoreDialect {
  /**
   * An unsigned request. {@code parser} returns a {@code Failed} for every reply that is not
   * exactly a documented outcome.
   */
  record Call<T>(OutgoingRequest request, ByteString body, Function<HttpReply, T> parser) {}

  /** The store's connections and thread, for a dialect that requests its own credentials. */
  interface Transport {
    Future<HttpReply> sendGet(OutgoingRequest signed);

    Timer startTimer(long delayNanos, Runnable task);
  }

  /** Fails a request with a known kind of failure. Any other exception is transient. */
  final class FailureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final FailureKind kind;

    public FailureException(FailureKind kind, String reason) {
      super(reason, null, false, false);
      this.kind = kind;
    }

    FailureKind getKind() {
      return kind;
    }
  }

  /** Runs once on the store thread, before the first request is built. */
  default void start(Transport transport) {}

  /** Receives each response before its parser does. May throw a {@link FailureException}. */
  default void checkReply(HttpReply reply) {}

  StoreCapabilities getCapabilities();

  StoreEndpoint getEndpoint();

  Call<GetResult> buildGet(GetRequest request);

  Call<PutResult> buildPut(String name, ByteString body, PutCondition condition);

  Call<ListResult> buildList(String prefix, @Nullable String continuationToken);

  /** Returns the query parameter of {@link #buildList} that limits the names of a page. */
  default String getPageSizeParameter() {
    return "max-keys";
  }

  /** {@code names} has from 1 to {@link StoreCapabilities#maxDeleteCount} elements. */
  Call<DeleteResult> buildDelete(List<String> names);

  /** Protects a body that is sent without TLS, before {@link #signRequest}. Any thread. */
  default void addPayloadHash(OutgoingRequest request, ByteString body) {}

  /** Must not block, and must complete on the store thread. */
  Future<OutgoingRequest> signRequest(OutgoingRequest request, int bodyBytes);

  /** Returns whether the server closes the connection after this response without announcing it. */
  boolean closesConnection(int status, HttpHeaders headers);
}
