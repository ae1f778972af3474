package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import pauses at its page puts, while a second one creates the key, which is then erased. */
@Timeout(90)
@Tag("slow")
class PausedImportTest {
  private static final String MARKER = "personal-data";

  @TempDir Path directory;
  @AutoClose TestDeployment deployment;

  private final CompletableFuture<Boolean> paused = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private final List<String> acceptedPageNames = new CopyOnWriteArrayList<>();

  /** Leaves the bucket as a kill of the paused import after its page puts does. */
  private volatile boolean dropsDeletions;

  /** With 50 entries, all pages are in flight at the pause. */
  @ParameterizedTest
  @CsvSource({"50,true", "500,true", "50,false", "500,false"})
  void leavesNoErasedContent(int entryCount, boolean enforcesIfMatch) throws Exception {
    runImports(entryCount, enforcesIfMatch);

    assertThat(listObjectsWithMarker()).isEmpty();
    if (enforcesIfMatch) {
      assertThat(acceptedPageNames).isEmpty();
    }
  }

  @Test
  @ExpectedFailure(message = "objects with erased content")
  void leavesNoErasedContentIfImportDeletesNothing() throws Exception {
    dropsDeletions = true;

    runImports(50, /* enforcesIfMatch= */ false);

    assertThat(listObjectsWithMarker()).as("objects with erased content").isEmpty();
  }

  private void runImports(int entryCount, boolean enforcesIfMatch) throws Exception {
    deployment = new TestDeployment(directory);
    Consumer<ImportTransaction> content =
        transaction -> {
          for (int index = 0; index < entryCount; index++) {
            transaction.put("entry" + index, MARKER.repeat(300).getBytes(ISO_8859_1));
          }
        };
    try (StoreWriter second = StoreWriter.open(deployment.getLocation());
        StoreWriter first =
            new DirectStoreWriter(
                StoreWorkers.open(
                    new StoreAccessSettings(1, 1, Duration.ofMinutes(3)),
                    (loop, index) -> new PausingStore(loop, enforcesIfMatch)))) {
      CompletableFuture<ImportStatus> firstStatus = first.importKey("acme", content);
      paused.get();
      assertThat(second.importKey("acme", content).get()).isEqualTo(ImportStatus.CREATED);
      assertThat(listObjectsWithMarker()).isNotEmpty();
      deployment.startReplica();
      deployment.sendRequest("DELETE", "/v1/orgs/acme", "");
      waitUntil(
          () ->
              deployment
                  .requestJson("GET", "/v1/orgs/acme/erasure", "")
                  .hasNonNull("completed_at"));

      resumed.complete(true);

      assertThat(firstStatus.get()).isEqualTo(ImportStatus.ALREADY_IMPORTED);
    }
  }

  private List<String> listObjectsWithMarker() {
    return GoldenFleet.readBucket(deployment.getLocation()).entrySet().stream()
        .filter(
            object ->
                new String(ZstdFrames.expandFrames(object.getValue().toByteArray()), ISO_8859_1)
                    .contains(MARKER))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Holds the puts of page content until {@link #resumed}. */
  private final class PausingStore extends ForwardingObjectStore {
    private final EventLoop loop;
    private final boolean enforcesIfMatch;

    PausingStore(EventLoop loop, boolean enforcesIfMatch) {
      super(Bucket.openReadOnly(loop, deployment.getLocation(), new Metrics()).getStore());
      this.loop = loop;
      this.enforcesIfMatch = enforcesIfMatch;
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      delegate.delete(
          dropsDeletions ? List.of(ObjectNames.PAGE_PREFIX + "00000000-absent") : names, callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      if (!name.startsWith(ObjectNames.PAGE_PREFIX) || condition.ifMatch() == null) {
        delegate.put(name, body, condition, callback);
        return;
      }
      Consumer<PutResult> onResult =
          result -> {
            if (result instanceof Accepted) {
              acceptedPageNames.add(name);
            }
            callback.accept(result);
          };
      paused.complete(true);
      var unused =
          resumed.thenRunAsync(
              () ->
                  delegate.put(
                      name, body, enforcesIfMatch ? condition : PutCondition.NONE, onResult),
              loop);
    }
  }
}
