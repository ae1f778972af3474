package io.orgledger.internal.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockingShardTest {
  @Test
  void retriesATransientFailureUntilItsRetryTimeout() {
    int[] attemptCount = {0};
    var store =
        new ForwardingObjectStore(new InMemoryObjectStore(new TreeMap<>(), Runnable::run, 1)) {
          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            if (++attemptCount[0] <= 3) {
              callback.accept(new Failed(FailureKind.THROTTLED, "SlowDown"));
            } else {
              delegate.put(name, body, condition, callback);
            }
          }
        };

    assertThatThrownBy(
            () ->
                new BlockingShard(store, "s3://ledger/", Duration.ofNanos(-1))
                    .putObject("name", ByteString.EMPTY, PutCondition.NONE))
        .hasMessage("cannot write name in s3://ledger/: SlowDown");
    assertThat(
            new BlockingShard(store, "s3://ledger/", Duration.ofHours(1))
                .putObject("name", ByteString.EMPTY, PutCondition.NONE))
        .isInstanceOf(Accepted.class);
    assertThat(attemptCount[0]).isEqualTo(4);
  }

  @Test
  void refusesSoftDeleteIfResponseToFirstDeletionIsLost() {
    NavigableMap<String, Found> objects = new TreeMap<>();
    int[] attemptCount = {0};
    var store =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, Runnable::run, 1)) {
          @Override
          public void delete(List<String> names, Consumer<DeleteResult> callback) {
            Retention retention =
                objects.keySet().removeAll(names) ? Retention.RETAINED : Retention.UNKNOWN;
            callback.accept(
                ++attemptCount[0] == 1
                    ? new Failed(FailureKind.TRANSIENT, "reset")
                    : new Deleted(retention));
          }
        };

    assertThatThrownBy(() -> new BlockingShard(store, "azure://account/ledger").probeConditions())
        .hasMessageContaining("has soft delete for blobs enabled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warnsOnlyIfStoreAcceptsIfMatchForAbsentObject(boolean ignoresCondition) {
    NavigableMap<String, Found> objects = new TreeMap<>();
    var store =
        new ForwardingObjectStore(new InMemoryObjectStore(objects, Runnable::run, 1)) {
          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            boolean isIgnored = ignoresCondition && !objects.containsKey(name);
            delegate.put(name, body, isIgnored ? PutCondition.NONE : condition, callback);
          }
        };
    PrintStream standardError = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      new BlockingShard(store, "s3://ledger/").probeConditions();
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8).contains("s3://ledger/ accepts If-Match for an absent object"))
        .isEqualTo(ignoresCondition);
    assertThat(objects).isEmpty();
  }
}
