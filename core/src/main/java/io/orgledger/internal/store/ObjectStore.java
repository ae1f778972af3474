package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ZonalSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One bucket prefix. Each call is one request without retries. Its callback runs exactly once, on
 * the protocol thread, after the call has returned; a request that times out reports a failure.
 */
public interface ObjectStore {
  /**
   * For a bucket that has created versions. While versioning is suspended, each deletion leaves a
   * delete marker, and markers slow down listings.
   */
  String VERSIONING_REMEDY =
      "suspend versioning, delete the noncurrent versions, add a lifecycle rule with"
          + " NoncurrentVersionExpiration and ExpiredObjectDeleteMarker";

  void get(GetRequest request, Consumer<GetResult> callback);

  void put(String name, ByteString body, PutCondition condition, Consumer<PutResult> callback);

  /** Lists one page of the names that start with {@code prefix}; a null token starts a listing. */
  void list(String prefix, @Nullable String continuationToken, Consumer<ListResult> callback);

  /** Deletes up to {@link StoreCapabilities#maxDeleteCount} objects. */
  void delete(List<String> names, Consumer<DeleteResult> callback);

  default StoreCapabilities getCapabilities() {
    return StoreCapabilities.S3;
  }

  /** Returns the store's own clock in epoch milliseconds, to a few seconds, or 0 if unknown. */
  default long getClockMillis() {
    return 0;
  }

  /**
   * Returns the cluster's feature level as far as this process knows it, without a request. A store
   * that wraps another one must forward this call.
   */
  default FeatureLevel getFeatureLevel() {
    return FeatureLevel.LATEST;
  }

  /**
   * Tells the process that the cluster has at least {@code level}, as a peer or a put has shown.
   */
  default void reportFeatureLevel(FeatureLevel level) {}

  /** Returns the zonal buckets that this process was given, or null. */
  default @Nullable ZonalSet getZonalSet() {
    return null;
  }

  /**
   * Returns the bucket {@code index} of {@code set}, without a request. Its requests bypass the
   * stores that wrap this one.
   */
  default ObjectStore openZonalBucket(ZonalSet set, int index) {
    throw new UnsupportedOperationException("this store cannot open zonal bucket " + index);
  }

  /** Returns the number of shards, which throttle requests independently. */
  default int getShardCount() {
    return 1;
  }

  /** Returns the shard of the object {@code name}; 0 for a prefix that spans several. */
  default int getShardIndex(String name) {
    return 0;
  }

  /**
   * A read of a whole object if {@code length} is 0, and of a byte range otherwise. The part of a
   * range beyond the object's end is omitted, so that a truncated object is reported as corrupt.
   */
  record GetRequest(String name, long offset, int length, @Nullable String ifNoneMatch) {
    public static GetRequest of(String name) {
      return new GetRequest(name, 0, 0, null);
    }

    public static GetRequest ofRange(String name, long offset, int length) {
      return new GetRequest(name, offset, length, null);
    }

    public static GetRequest ifChanged(String name, String etag) {
      return new GetRequest(name, 0, 0, etag);
    }
  }

  /** {@code If-Match}, {@code If-None-Match: *}, or neither. */
  record PutCondition(@Nullable String ifMatch, boolean ifAbsent) {
    public static final PutCondition NONE = new PutCondition(null, false);
    public static final PutCondition IF_ABSENT = new PutCondition(null, true);

    /** Returns the condition for replacing {@code etag}, where null stands for no object. */
    public static PutCondition replacing(@Nullable String etag) {
      return etag == null ? IF_ABSENT : new PutCondition(etag, false);
    }
  }

  /** The outcome of a get. */
  sealed interface GetResult permits Found, Absent, NotModified, Failed {}

  /** The outcome of a put. */
  sealed interface PutResult permits Accepted, Rejected, Failed {}

  /** The outcome of a list. */
  sealed interface ListResult permits Listed, Failed {}

  /** The outcome of a delete. */
  sealed interface DeleteResult permits Deleted, Failed {}

  record Found(ByteString body, String etag) implements GetResult {}

  record Absent() implements GetResult {}

  record NotModified() implements GetResult {}

  /** If {@code isVersioned}, the store keeps this body after it is replaced or deleted. */
  record Accepted(String etag, boolean isVersioned) implements PutResult {
    public Accepted(String etag) {
      this(etag, false);
    }
  }

  /** The condition was false (412, or 404 for {@code If-Match}); this request wrote nothing. */
  record Rejected() implements PutResult {}

  /** A page of a listing, which is complete when {@code continuationToken} is null. */
  record Listed(List<String> names, @Nullable String continuationToken) implements ListResult {}

  /** All of the objects are now absent. */
  record Deleted(Retention retention) implements DeleteResult {
    public Deleted() {
      this(Retention.NONE);
    }
  }

  /** Whether soft delete keeps the bodies of deleted objects. Later constants take precedence. */
  enum Retention {
    /** The objects were absent, so only an earlier attempt's response can have shown it. */
    UNKNOWN,
    NONE,
    RETAINED
  }

  /** Why a request failed. */
  enum FailureKind {
    /** A timeout, a reset or a server error. */
    TRANSIENT,
    /** The store asks for a lower request rate. */
    THROTTLED,
    /** A conditional put overlapped another, as the attempts of a hedged put often do. */
    CONFLICT,
    /** The configuration is wrong, such as the bucket, the region or the credentials. */
    PERMANENT,
    /** The store, or a proxy in front of it, accepts no body of this size. */
    TOO_LARGE;

    /** Returns whether a retry fails too, until an operator acts. */
    public boolean needsOperator() {
      return this == PERMANENT || this == TOO_LARGE;
    }
  }

  /**
   * Any other outcome. That of a put is unknown: it may have been applied, or may be applied at any
   * later time.
   *
   * @param reason is for people; code decides by {@code kind}
   * @param isFinal whether the store itself has ended the request, which is then not applied later.
   *     A status alone does not show that, since a proxy answers 503 for a lost upstream connection
   */
  record Failed(FailureKind kind, String reason, boolean isFinal)
      implements GetResult, PutResult, ListResult, DeleteResult {
    /** Creates a failure that is final only if it is a conflict. */
    public Failed(FailureKind kind, String reason) {
      this(kind, reason, kind == FailureKind.CONFLICT);
    }
  }

  /** Returns whether the result of a request shows that the store works, if only by throttling. */
  static boolean isResponse(Object result) {
    return !(result instanceof Failed failure) || failure.kind() == FailureKind.THROTTLED;
  }
}
