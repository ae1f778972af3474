package io.orgledger.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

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
}
