package io.orgledger.internal.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.transfer.DueIndexClient;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DueImportMonitorTest {
  private static final int PAGE_SIZE = 20;
  private static final QueryResult<Object> FAILED =
      new QueryResult<>(QueryResult.Status.UNAVAILABLE, 0, 0, null, "timeout", "");

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final List<String> acquiredKeys = new ArrayList<>();
  private int listCount;

  /** If each replica listed all markers, the last two cases would take 4,000 and 40,000 pages. */
  @ParameterizedTest
  @CsvSource({"3, 0, 3", "3, 10, 3", "40, 2000, 400", "400, 2000, 520"})
  void handlesEachMarkerOnceWithFewListings(int replicaCount, int keyCount, int maxListCount) {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> "key-" + index).toList();
    keys.forEach(
        key -> objects.put(ObjectNames.getDueMarkerName(key), new Found(ByteString.EMPTY, "etag")));
    var view =
        new View(
            IntStream.rangeClosed(1, replicaCount)
                .mapToObj(
                    index -> new Member(index, "r" + index, 1, "r" + index, Member.State.JOINED))
                .toList());
    var store = new StoreClient(createStore(), scheduler, () -> true);

    for (Member member : view.getMembers()) {
      var markers = new ImportMarkers(scheduler, store, createReplica(member.name()), () -> view);
      new DueImportMonitor(markers, new DueIndexClient(scheduler, /* submitter= */ null))
          .pollMarkers();
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(acquiredKeys.stream().sorted()).isEqualTo(keys.stream().sorted().toList());
    assertThat(listCount).isLessThanOrEqualTo(maxListCount);
  }

  private ObjectStore createStore() {
    return new ForwardingObjectStore(
        new InMemoryObjectStore(objects, scheduler::execute, PAGE_SIZE)) {
      @Override
      public void list(String prefix, String token, Consumer<ListResult> callback) {
        listCount++;
        delegate.list(prefix, token, callback);
      }
    };
  }

  /** The keys have no heads, so the monitor queries each of them. Every query fails. */
  private Replica createReplica(String name) {
    return (Replica)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Replica.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isReady" -> true;
                  case "getName" -> name;
                  default -> {
                    acquiredKeys.add((String) arguments[0]);
                    yield CompletableFuture.completedFuture(FAILED);
                  }
                });
  }
}
