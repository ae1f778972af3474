package io.orgledger.internal.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardedListingTest {
  @Test
  void listsForeignObjectOfEachShardButHeadOnlyInItsOwn() {
    String headName = ObjectNames.getHeadName("acme");
    var objects = new TreeMap<String, Found>();
    objects.put("heads/", new Found(ByteString.EMPTY, "1"));
    objects.put(headName, new Found(ByteString.EMPTY, "2"));
    ObjectStore shard = new InMemoryObjectStore(objects, Runnable::run, 10);
    var store = new ShardedObjectStore(List.of(shard, shard));

    List<String> names = new ArrayList<>();
    for (String token : List.of("0:", "1:")) {
      store.list("heads/", token, page -> names.addAll(((Listed) page).names()));
    }

    assertThat(names).containsExactlyInAnyOrder("heads/", "heads/", headName);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void listsEveryKeyOnceWhenHeadOfEachCursorIsDeleted(int shardCount) {
    var objects = new ConcurrentSkipListMap<String, Found>();
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "org-" + index).toList();
    keys.forEach(
        key -> objects.put(ObjectNames.getHeadName(key), new Found(ByteString.EMPTY, "1")));
    StoreWorkers workers =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT,
            (loop, index) ->
                new ShardedObjectStore(
                    Collections.nCopies(shardCount, new InMemoryObjectStore(objects, loop, 100))));

    List<String> listed = new ArrayList<>();
    try (var reader = new DirectStoreReader(workers)) {
      String cursor = null;
      do {
        KeyPage page = reader.listKeys(cursor, 7).join();
        listed.addAll(page.keys());
        objects.remove(ObjectNames.getHeadName(listed.get(listed.size() - 1)));
        cursor = page.nextCursor();
      } while (cursor != null);
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(keys);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "1,7", "3,7", "3,256"})
  void listsEachKeyInItsPartitionOnly(int shardCount, int partitionCount) {
    var objects = new ConcurrentSkipListMap<String, Found>();
    List<String> keys = IntStream.range(0, 600).mapToObj(index -> "org-" + index).toList();
    for (int index = 0; index < keys.size(); index++) {
      var object = new Found(ByteString.EMPTY, "1");
      if (index % 5 != 0) {
        objects.put(ObjectNames.getHeadName(keys.get(index)), object);
      }
      if (index % 5 != 1) {
        objects.put(ObjectNames.getCreationMarkerName(keys.get(index)), object);
      }
    }
    StoreWorkers workers =
        StoreWorkers.open(
            StoreAccessSettings.DEFAULT,
            (loop, index) ->
                new ShardedObjectStore(
                    Collections.nCopies(shardCount, new InMemoryObjectStore(objects, loop, 10))));

    List<String> listed = new ArrayList<>();
    try (var reader = new DirectStoreReader(workers)) {
      for (int number = 1; number <= partitionCount; number++) {
        var partition = new KeyPartition(number, partitionCount);
        String cursor = null;
        do {
          KeyPage page = reader.listKeys(partition, cursor, 7).join();
          assertThat(page.keys()).allMatch(partition::containsKey);
          listed.addAll(page.keys());
          cursor = page.nextCursor();
        } while (cursor != null);
      }
      String cursor = reader.listKeys(null, 1).join().nextCursor();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> reader.listKeys(new KeyPartition(1, partitionCount), cursor, 1));
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(keys);
  }
}
