package io.orgledger.internal.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyInventoryTest {
  private static final Found OBJECT = new Found(ByteString.EMPTY, "1");

  private final TreeMap<String, Found> objects = new TreeMap<>();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Finding> findings = new ArrayList<>();
  private final Map<String, List<String>> pagesByKey = new HashMap<>();
  private final List<String> headlessPages = new ArrayList<>();

  private void putKey(String key, boolean hasHead, int pageCount) {
    List<String> pages =
        IntStream.range(0, pageCount).mapToObj(id -> ObjectNames.getPageName(key, 1, id)).toList();
    pages.forEach(name -> objects.put(name, OBJECT));
    if (hasHead) {
      objects.put(ObjectNames.getHeadName(key), OBJECT);
      pagesByKey.put(key, pages);
    } else {
      headlessPages.addAll(pages);
    }
  }

  private CheckRun createRun() {
    var store = new InMemoryObjectStore(objects, scheduler::execute, 100);
    return new CheckRun(scheduler, store, /* collects= */ false, findings::add);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void joinsEachKeyWithItsPages(int partitionCount) {
    IntStream.range(0, 5000).forEach(index -> putKey("org-" + index, index % 9 != 0, index % 4));
    putKey("large", true, 2500);
    // Two keys whose names start with the same hash.
    Map<String, String> keysByHash = new HashMap<>();
    String earlierKey = null;
    String key = null;
    for (int index = 0; earlierKey == null; index++) {
      key = "collision-" + index;
      earlierKey = keysByHash.put(ObjectNames.encodeText(key).substring(0, 8), key);
    }
    putKey(key, true, 2);
    putKey(earlierKey, true, 3);

    Map<String, List<String>> joined = new HashMap<>();
    var doneCount = new AtomicInteger();
    for (int number = 1; number <= partitionCount; number++) {
      CheckRun run = createRun();
      run.range = HashRange.ofPartition(number, partitionCount);
      new KeyInventory(
              run,
              8,
              (listed, next) -> {
                assertThat(joined.put(listed.key(), listed.pageNames())).isNull();
                scheduler.execute(next);
              },
              doneCount::incrementAndGet)
          .advanceScan();
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(doneCount).hasValue(partitionCount);
    assertThat(joined).isEqualTo(pagesByKey);
    assertThat(findings.stream().map(Finding::objectName).sorted().toList())
        .isEqualTo(headlessPages.stream().sorted().toList());
  }

  @Test
  void pausesListingWhileChecksRun() {
    IntStream.range(0, 10_000).forEach(index -> putKey("org-" + index, true, 1));
    CheckRun run = createRun();
    var startedCount = new AtomicInteger();

    new KeyInventory(run, 8, (listed, next) -> startedCount.incrementAndGet(), () -> {})
        .advanceScan();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(startedCount).hasValue(8);
    assertThat(run.pageCount).isBetween(2000L, 2200L);
  }
}
