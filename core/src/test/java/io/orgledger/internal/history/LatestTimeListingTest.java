package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ShortListing;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Every log reads the latest time when it opens, and a large fleet has thousands of objects. */
class LatestTimeListingTest {
  private static final long LATEST_TIME = 3000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final List<String> listedNames = new ArrayList<>();

  @Test
  void listsOnlyTheFirstNames() {
    assertThat(readLatestTimes()).containsExactly(LATEST_TIME);
    assertThat(listedNames).hasSize(ShortListing.NAME_COUNT);
  }

  @Test
  void continuesPastForeignNames() {
    for (int index = 0; index < 2 * ShortListing.NAME_COUNT; index++) {
      putObject(ObjectNames.INTERVAL_PREFIX + "0-foreign-" + index);
    }

    assertThat(readLatestTimes()).containsExactly(LATEST_TIME);
  }

  private List<Long> readLatestTimes() {
    for (long time = 1; time <= LATEST_TIME; time++) {
      putObject(HistoryNames.getIntervalName(Interval.newBuilder().setEndTime(time).build()));
    }
    var store =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, scheduler::execute, 1000)) {
          @Override
          public void list(String prefix, String token, Consumer<ListResult> callback) {
            delegate.list(
                prefix,
                token,
                callback.andThen(page -> listedNames.addAll(((Listed) page).names())));
          }
        };
    List<Long> times = new ArrayList<>();
    IntervalListing.readLatestTime(
        scheduler, new StoreClient(store, scheduler, () -> true), times::add);
    scheduler.runFor(Duration.ofSeconds(1));
    return times;
  }

  private void putObject(String name) {
    objects.put(name, new Found(ByteString.EMPTY, "etag"));
  }
}
