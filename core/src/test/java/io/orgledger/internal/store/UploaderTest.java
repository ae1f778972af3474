package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UploaderTest {
  private static final String NAME = "pages/key/1-0";
  private static final ByteString BODY = ByteString.copyFromUtf8("the content of a page");

  private @Nullable Found absentObject;
  private final NavigableMap<String, Found> objects =
      new TreeMap<>() {
        @Override
        public @Nullable Found get(Object name) {
          return containsKey(name) ? super.get(name) : absentObject;
        }
      };
  private final StoreClient store =
      new StoreClient(
          new InMemoryObjectStore(objects, Runnable::run, 1), new ManualScheduler(), () -> true);
  private final Queue<Consumer<Boolean>> confirmations = new ArrayDeque<>();
  private final List<Boolean> outcomes = new ArrayList<>();

  @BeforeEach
  void startUpload() {
    new Uploader(store, confirmations::add).uploadObject(NAME, BODY, () -> false, outcomes::add);
  }

  @Test
  void putsNoContentIfLogIsClosedAfterPlaceholderIsStored() {
    confirmations.remove().accept(false);

    assertThat(outcomes).containsExactly(false);
    assertThat(objects.values())
        .singleElement()
        .matches(found -> Uploader.isPlaceholder(found.body()));
  }

  @Test
  void storesNonErasableObjectWithoutConfirmationAlsoIfEarlierAttemptHasLanded() {
    String name = "pages/key/1-1";
    Uploader uploader = new Uploader(store, confirmations::add);
    confirmations.clear();

    uploader.uploadNonErasableObject(name, BODY, () -> false, outcomes::add);
    uploader.uploadNonErasableObject(name, BODY, () -> false, outcomes::add);

    assertThat(outcomes).containsExactly(true, true);
    assertThat(confirmations).isEmpty();
    assertThat(objects.get(name)).extracting(Found::body).isEqualTo(BODY);
  }

  @Test
  void confirmsLogAgainUnderNewEtagIfPlaceholderIsDeleted() {
    Found placeholder = objects.pollFirstEntry().getValue();

    confirmations.remove().accept(true);

    assertThat(objects.values())
        .singleElement()
        .extracting(Found::body)
        .isNotIn(BODY, placeholder.body());
    confirmations.remove().accept(true);
    assertThat(outcomes).containsExactly(true);
    assertThat(objects.values()).singleElement().extracting(Found::body).isEqualTo(BODY);
  }

  @Test
  @ExpectedFailure(message = "content after the deletion")
  void storesNothingAfterDeletionIfStoreAcceptsIfMatchForAbsentObject() {
    // To such a store, an absent object has whichever ETag a put expects.
    absentObject = objects.pollFirstEntry().getValue();

    confirmations.remove().accept(true);

    assertThat(objects.values())
        .as("content after the deletion")
        .noneMatch(found -> found.body().equals(BODY));
  }

  @Test
  @ExpectedFailure(message = "content after the second copies")
  void storesNothingAfterDeletionIfBothPutsAreDuplicated() {
    objects.clear();
    var bucket = new InMemoryObjectStore(objects, Runnable::run, 1);
    List<Runnable> secondCopies = new ArrayList<>();
    var duplicatingStore =
        new ForwardingObjectStore(bucket) {
          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            secondCopies.add(() -> bucket.put(name, body, condition, result -> {}));
            bucket.put(name, body, condition, callback);
          }
        };
    new Uploader(
            new StoreClient(duplicatingStore, new ManualScheduler(), () -> true),
            Uploader.LogConfirmation.NONE)
        .uploadObject(NAME, BODY, () -> false, outcomes::add);
    assertThat(outcomes).containsExactly(true);
    objects.clear();

    secondCopies.forEach(Runnable::run);

    assertThat(objects.values())
        .as("content after the second copies")
        .noneMatch(found -> found.body().equals(BODY));
  }

  @Test
  void readsEveryRangeOfPlaceholderAsAbsent() {
    List<GetResult> results = new ArrayList<>();

    Uploader.getContent(store::get, GetRequest.of(NAME), results::add);
    Uploader.getContent(store::get, GetRequest.ofRange(NAME, 0, 8), results::add);
    Uploader.getContent(store::get, GetRequest.ofRange(NAME, 8, 8), results::add);

    assertThat(results).hasSize(3).containsOnly(new Absent());
  }
}
