package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ZonalSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The base of a store that changes only some requests. */
public abstract class ForwardingObjectStore implements ObjectStore {
  protected final ObjectStore delegate;

  protected ForwardingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(request, callback);
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(name, body, condition, callback);
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    delegate.list(prefix, continuationToken, callback);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    delegate.delete(names, callback);
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return delegate.getFeatureLevel();
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return delegate.getCapabilities();
  }

  @Override
  public void reportFeatureLevel(FeatureLevel level) {
    delegate.reportFeatureLevel(level);
  }

  @Override
  public long getClockMillis() {
    return delegate.getClockMillis();
  }

  @Override
  public @Nullable ZonalSet getZonalSet() {
    return delegate.getZonalSet();
  }

  @Override
  public ObjectStore openZonalBucket(ZonalSet set, int index) {
    return delegate.openZonalBucket(set, index);
  }

  @Override
  public int getShardCount() {
    return delegate.getShardCount();
  }

  @Override
  public int getShardIndex(String name) {
    return delegate.getShardIndex(name);
  }
}
