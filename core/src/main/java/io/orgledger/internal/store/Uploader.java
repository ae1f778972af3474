package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores runs and pages so that no attempt can land after the object's deletion (safety rule 20).
 * An upload creates a placeholder, confirms that the writer's log is still open, and puts the
 * content with {@code If-Match}. So every listing after a seal has the name of each put that may
 * still land, and the deletion of that name makes the store reject the put.
 */
public final class Uploader {
  /** Less than any frame, so a range read returns either all of a placeholder or no bytes. */
  private static final int PLACEHOLDER_BYTES = 5;

  private static final byte PLACEHOLDER_TAG = '?';

  private final StoreClient store;
  private final LogConfirmation defaultConfirmation;
  private int placeholderCount;

  /** Checks the writer's log. */
  public interface LogConfirmation {
    /** For a store that belongs to no replica. */
    LogConfirmation NONE = callback -> callback.accept(true);

    /** Reports whether a request that begins after this call shows the log open. */
    void confirmOpen(Consumer<Boolean> callback);
  }

  public Uploader(StoreClient store, LogConfirmation confirmation) {
    this.store = store;
    defaultConfirmation = confirmation;
  }

  public static boolean isPlaceholder(ByteString body) {
    return body.size() == PLACEHOLDER_BYTES && body.byteAt(0) == PLACEHOLDER_TAG;
  }

  /** Returns the read whose body suffices for {@link #isPlaceholder}. */
  public static GetRequest createPlaceholderRequest(String name) {
    return GetRequest.ofRange(name, 0, PLACEHOLDER_BYTES + 1);
  }

  /**
   * Reads a run or page. A delayed put can leave a placeholder in place of a deleted object, which
   * is reported as absent.
   */
  public static void getContent(
      BiConsumer<GetRequest, Consumer<GetResult>> reader,
      GetRequest request,
      Consumer<GetResult> callback) {
    reader.accept(
        request,
        result -> {
          Consumer<GetResult> onStartRead =
              start -> {
                if (start instanceof Found found) {
                  callback.accept(isPlaceholder(found.body()) ? new Absent() : result);
                } else {
                  callback.accept(start);
                }
              };
          if (request.offset() > 0 && result instanceof Found found && found.body().isEmpty()) {
            reader.accept(createPlaceholderRequest(request.name()), onStartRead);
          } else {
            onStartRead.accept(result);
          }
        });
  }

  /**
   * Stores an immutable object whose {@code name} is unique to {@code body}. Reports false in place
   * of the next put once {@code isAbandoned} holds or the log is closed.
   */
  public void uploadObject(
      String name, ByteString body, BooleanSupplier isAbandoned, Consumer<Boolean> callback) {
    uploadObject(name, body, defaultConfirmation, isAbandoned, callback);
  }

  /** Uploads with a {@code confirmation} of this object's own. */
  public void uploadObject(
      String name,
      ByteString body,
      LogConfirmation confirmation,
      BooleanSupplier isAbandoned,
      Consumer<Boolean> callback) {
    new Upload(name, body, confirmation, isAbandoned, callback, null).putPlaceholder();
  }

  /**
   * Stores an object that has nothing that an erasure removes, with one put. A delayed attempt can
   * recreate it after its deletion, as garbage.
   */
  public void uploadNonErasableObject(
      String name, ByteString body, BooleanSupplier isAbandoned, Consumer<Boolean> callback) {
    new Upload(name, body, LogConfirmation.NONE, isAbandoned, callback, null)
        .sendPut(() -> body, PutCondition.IF_ABSENT, etag -> callback.accept(true));
  }

  /**
   * Uploads an object that the caller can do without, or split. If the store refuses its size,
   * {@code onTooLarge} runs in place of a retry. The caller must then delete {@code name}, which
   * holds a placeholder that an earlier attempt may still replace. Neither callback runs if the log
   * is closed.
   */
  public void uploadSplittableObject(
      String name, ByteString body, Runnable onStored, Runnable onTooLarge) {
    Consumer<Boolean> callback =
        isStored -> {
          if (isStored) {
            onStored.run();
          }
        };
    new Upload(name, body, defaultConfirmation, () -> false, callback, onTooLarge).putPlaceholder();
  }

  /** Each attempt has other bytes, so a delayed one cannot restore an ETag that a put expects. */
  private ByteString createPlaceholder() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(PLACEHOLDER_BYTES)
            .put(PLACEHOLDER_TAG)
            .putInt(++placeholderCount)
            .array());
  }

  private final class Upload {
    private final String name;
    private final ByteString body;
    private final LogConfirmation confirmation;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Boolean> callback;
    private final @Nullable Runnable onTooLarge;

    Upload(
        String name,
        ByteString body,
        LogConfirmation confirmation,
        BooleanSupplier isAbandoned,
        Consumer<Boolean> callback,
        @Nullable Runnable onTooLarge) {
      this.onTooLarge = onTooLarge;
      this.name = name;
      this.body = body;
      this.confirmation = confirmation;
      this.isAbandoned = isAbandoned;
      this.callback = callback;
    }

    void putPlaceholder() {
      sendPut(Uploader.this::createPlaceholder, PutCondition.IF_ABSENT, this::putContent);
    }

    private void putContent(String placeholderEtag) {
      confirmation.confirmOpen(
          isOpen -> {
            if (isOpen) {
              sendPut(
                  () -> body,
                  PutCondition.replacing(placeholderEtag),
                  etag -> callback.accept(true));
            } else {
              callback.accept(false);
            }
          });
    }

    private void sendPut(
        Supplier<ByteString> bodies, PutCondition condition, Consumer<String> onAccepted) {
      store.putUnless(
          isAbandoned,
          name,
          bodies,
          condition,
          result -> {
            if (result == null) {
              callback.accept(false);
            } else if (result instanceof Accepted accepted) {
              onAccepted.accept(accepted.etag());
            } else {
              store.get(GetRequest.of(name), this::resolveRejection);
            }
          },
          onTooLarge);
    }

    /** An earlier attempt has landed, or a collector has deleted the object. */
    private void resolveRejection(GetResult stored) {
      if (!(stored instanceof Found found)) {
        putPlaceholder();
      } else if (found.body().equals(body)) {
        callback.accept(true);
      } else {
        putContent(found.etag());
      }
    }
  }
}
