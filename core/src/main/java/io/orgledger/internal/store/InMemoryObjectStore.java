package io.orgledger.internal.store;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A store with the semantics of S3, including content-hash ETags, over a map that it locks. */
public final class InMemoryObjectStore implements ObjectStore {
  private final NavigableMap<String, Found> objects;
  private final Executor callbackExecutor;
  private final int listPageSize;
  private final LongSupplier clockMillis;

  /** Creates one client of the bucket {@code objects}, which several clients may share. */
  public InMemoryObjectStore(
      NavigableMap<String, Found> objects, Executor callbackExecutor, int listPageSize) {
    this(objects, callbackExecutor, listPageSize, () -> 0);
  }

  /** Creates a client of a bucket that has a clock. */
  public InMemoryObjectStore(
      NavigableMap<String, Found> objects,
      Executor callbackExecutor,
      int listPageSize,
      LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.objects = objects;
    this.callbackExecutor = callbackExecutor;
    this.listPageSize = listPageSize;
  }

  @Override
  public long getClockMillis() {
    return clockMillis.getAsLong();
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    Found object;
    synchronized (objects) {
      object = objects.get(request.name());
    }
    GetResult result = object == null ? new Absent() : readObject(object, request);
    callbackExecutor.execute(() -> callback.accept(result));
  }

  private static GetResult readObject(Found object, GetRequest request) {
    if (object.etag().equals(request.ifNoneMatch())) {
      return new NotModified();
    }
    if (request.length() == 0) {
      return object;
    }
    if (request.offset() >= object.body().size()) {
      return new Found(ByteString.EMPTY, object.etag());
    }
    int end = (int) Math.min(object.body().size(), request.offset() + request.length());
    return new Found(object.body().substring((int) request.offset(), end), object.etag());
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    String etag = Long.toHexString(Hashing.komihash5_0().hashBytesToLong(body.toByteArray()));
    boolean accepted;
    synchronized (objects) {
      Found current = objects.get(name);
      accepted =
          condition.ifMatch() != null
              ? current != null && current.etag().equals(condition.ifMatch())
              : current == null || !condition.ifAbsent();
      if (accepted) {
        objects.put(name, new Found(body, etag));
      }
    }
    callbackExecutor.execute(() -> callback.accept(accepted ? new Accepted(etag) : new Rejected()));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    boolean isShort = ShortListing.START_TOKEN.equals(continuationToken);
    int pageSize = isShort ? Math.min(listPageSize, ShortListing.NAME_COUNT) : listPageSize;
    List<String> names;
    synchronized (objects) {
      NavigableMap<String, Found> tail =
          continuationToken == null || isShort
              ? objects.tailMap(prefix, true)
              : objects.tailMap(continuationToken, false);
      names =
          tail.keySet().stream()
              .takeWhile(name -> name.startsWith(prefix))
              .limit(pageSize)
              .toList();
    }
    String nextToken = names.size() == pageSize ? names.get(pageSize - 1) : null;
    callbackExecutor.execute(() -> callback.accept(new Listed(names, nextToken)));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    synchronized (objects) {
      names.forEach(objects::remove);
    }
    callbackExecutor.execute(() -> callback.accept(new Deleted()));
  }
}
