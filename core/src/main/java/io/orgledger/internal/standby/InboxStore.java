package io.orgledger.internal.standby;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The objects under {@link StandbyNames#PREFIX}, by their names relative to it. */
public final class InboxStore extends ForwardingObjectStore {
  public InboxStore(ObjectStore standby) {
    super(standby);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(
        new GetRequest(
            StandbyNames.PREFIX + request.name(),
            request.offset(),
            request.length(),
            request.ifNoneMatch()),
        callback);
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(StandbyNames.PREFIX + name, body, condition, callback);
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    delegate.list(
        StandbyNames.PREFIX + prefix,
        continuationToken,
        result -> callback.accept(result instanceof Listed page ? removePrefix(page) : result));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    delegate.delete(names.stream().map(StandbyNames.PREFIX::concat).toList(), callback);
  }

  private static Listed removePrefix(Listed page) {
    return new Listed(
        page.names().stream().map(name -> name.substring(StandbyNames.PREFIX.length())).toList(),
        page.continuationToken());
  }
}
