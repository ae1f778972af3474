package io.orgledger.internal.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Azure may answer a listing with a page that has no names but a continuation token. */
class EmptyListingPageTest {
  private static final String PAUSED_KEY_COUNT = "paused_imported_keys";

  @Test
  void countsPausedImportAfterEmptyFirstPage() {
    var scheduler = new ManualScheduler();
    var metrics = new Metrics();
    NavigableMap<String, Found> objects = new TreeMap<>();
    objects.put(ObjectNames.getPauseMarkerName("acme"), new Found(ByteString.EMPTY, "etag"));
    ObjectStore store =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, scheduler::execute, 1000)) {
          @Override
          public void list(String prefix, String token, Consumer<ListResult> callback) {
            if (token == null) {
              scheduler.execute(() -> callback.accept(new Listed(List.of(), "second-page")));
            } else {
              delegate.list(prefix, null, callback);
            }
          }
        };
    var client = new StoreClient(store, scheduler, () -> true);

    new PausedImportMonitor(metrics)
        .pollMarkers(new ImportMarkers(scheduler, client, /* replica= */ null, () -> View.EMPTY));
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(metrics.getValues().get(PAUSED_KEY_COUNT)).as(PAUSED_KEY_COUNT).isEqualTo(1);
  }
}
