package io.orgledger.internal.azure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Soft delete that is enabled while a replica runs. */
class SoftDeletionTest {
  private static final String NAME = "pages/a";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Set<String> softDeletedNames = new HashSet<>();

  /**
   * An erasure completes once its deletions have, unless the store's health reports retained
   * copies.
   */
  @Test
  void confirmsNoDeletionOfRetainedBlob() {
    var health = new StoreHealth(new SoftDeletingStore(), scheduler);
    var client = new StoreClient(health, scheduler, () -> true);
    boolean[] isDeleted = {false};

    client.deleteAll(List.of(NAME), () -> isDeleted[0] = true);
    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(softDeletedNames).containsExactly(NAME);
    assertThat(isDeleted[0] && !health.hasCreatedVersion())
        .as("a soft deletion counts as permanent")
        .isFalse();
  }

  @Test
  void repeatsProbeWhoseDeletionHasNoResponse() {
    var store =
        new ForwardingObjectStore(new SoftDeletingStore()) {
          private int attemptCount;

          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            softDeletedNames.remove(name);
            super.put(name, body, condition, callback);
          }

          @Override
          public void delete(List<String> names, Consumer<DeleteResult> callback) {
            // The network duplicates the first deletion, and delivers the second response.
            if (++attemptCount == 1) {
              super.delete(names, lostResult -> {});
            }
            super.delete(names, callback);
          }
        };
    List<String> problems = new ArrayList<>();

    new StoreClient(store, scheduler, () -> true).probeRetention("probes/a", problems::add);
    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(problems).singleElement().asString().contains("disable soft delete");
  }

  /** Answers as Azure does: only the first deletion of a blob shows that it is retained. */
  private final class SoftDeletingStore extends ForwardingObjectStore {
    SoftDeletingStore() {
      super(new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000));
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      StringBuilder body = new StringBuilder();
      for (String name : names) {
        body.append("--b\r\nContent-Type: application/http\r\n\r\nHTTP/1.1 ")
            .append(
                softDeletedNames.add(name)
                    ? "202 Accepted\r\nx-ms-delete-type-permanent: false"
                    : "404 Not Found\r\nx-ms-error-code: BlobNotFound")
            .append("\r\n\r\n");
      }
      var reply =
          new HttpReply(202, new DefaultHttpHeaders(), ByteString.copyFromUtf8(body + "--b--"));
      scheduler.execute(() -> callback.accept(AzureReplies.parseDeleteReply(names.size(), reply)));
    }
  }
}
