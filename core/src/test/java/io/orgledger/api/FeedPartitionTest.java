package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A partition has the same keys in the feed as in the listings and exports. */
@Tag("slow")
@Timeout(60)
class FeedPartitionTest {
  private static final String FEED_KEYS = "keys in the partition of the feed";
  private static final Command<Empty, Long> INCREMENT =
      Command.of(
          "increment", 1, Codec.EMPTY, Codec.LONG, (transaction, none) -> transaction.add("n", 1));

  @Test
  @ExpectedFailure(message = FEED_KEYS)
  void selectsKeysOfKeyPartition() throws InterruptedException {
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "org-" + index).toList();
    var partition = new KeyPartition(1, 2);
    try (var cluster =
            InMemoryCluster.start(Application.newBuilder().addCommand(INCREMENT).build(), 1);
        HistoryReader history = cluster.getHistoryReader()) {
      for (String key : keys) {
        var result =
            cluster.getReplica(0).submit(key, RequestId.of("id"), INCREMENT, Empty.INSTANCE);
        assertThat(result.join().requireValue()).isEqualTo(1);
      }
      while (listFeedKeys(history, KeyPartition.ALL).size() < keys.size()) {
        Thread.sleep(100);
      }

      assertThat(listFeedKeys(history, partition))
          .as(FEED_KEYS)
          .containsExactlyInAnyOrderElementsOf(
              keys.stream().filter(partition::containsKey).toList());
    }
  }

  private static List<String> listFeedKeys(HistoryReader history, KeyPartition partition) {
    return history.readFeed(new FeedRequest(null, 1000, null, partition)).join().changes().stream()
        .map(Change::getKey)
        .toList();
  }
}
