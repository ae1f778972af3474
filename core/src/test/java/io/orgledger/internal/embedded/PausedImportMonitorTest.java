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
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PausedImportMonitorTest {
  @Test
  void refreshesCountWhileMarkersAreBeingChecked() {
    var scheduler = new ManualScheduler();
    var metrics = new Metrics();
    NavigableMap<String, Found> objects = new TreeMap<>();
    objects.put(ObjectNames.getPauseMarkerName("acme"), new Found(ByteString.EMPTY, "etag"));
    ObjectStore store =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, scheduler::execute, 1000)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            scheduler.schedule(
                Duration.ofSeconds(25).toNanos(), () -> delegate.get(request, callback));
          }
        };
    var client = new StoreClient(store, scheduler, () -> true);
    new PausedImportMonitor(metrics)
        .pollMarkers(new ImportMarkers(scheduler, client, /* replica= */ null, () -> View.EMPTY));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(metrics.getValues()).containsEntry("paused_imported_keys", 1L);

    objects.clear();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(metrics.getValues()).containsEntry("paused_imported_keys", 0L);
  }
}
