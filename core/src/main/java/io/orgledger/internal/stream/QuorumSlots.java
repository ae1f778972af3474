package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalSets;
import io.orgledger.internal.stream.QuorumRequests.Answers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Slots with a copy in each of three zonal buckets (rules 30 and 31). A slot can get only one
 * segment, so any copy of that segment decides a fence. Only its absence needs a quorum. No request
 * writes a segment back, which could restore erased content.
 */
final class QuorumSlots implements SlotSource {
  /** A listed slot is read from one bucket, and after this time from all. */
  private static final long SINGLE_READ_NANOS = MILLISECONDS.toNanos(100);

  private final RegionalSlots singleBucket;
  private final QuorumRequests requests;
  private final Map<String, Integer> bucketIndexesByListedName = new HashMap<>();

  /**
   * Begins with each read. Until it ends, a single copy may be that of a saved segment: the second
   * bucket may have lost it, while the put to the third is in flight.
   */
  private Lifetime gracePeriod = new Lifetime();

  /** What one bucket has in a slot; {@code object} is null if nothing. */
  private record Copy(@Nullable Found object, boolean isSegment) {}

  QuorumSlots(Root root, boolean isFence) {
    singleBucket = new RegionalSlots(root);
    requests = new QuorumRequests(root, isFence);
  }

  @Override
  public void listSlots(StoreClient client, String prefix, Consumer<List<String>> callback) {
    gracePeriod = new Lifetime();
    client.scheduleTask(QuorumRequests.GRACE_NANOS, gracePeriod::close);
    requests.<List<String>>sendRequest(
        client,
        (index, bucket, onAnswer, onDamaged) ->
            bucket.listAll(
                prefix,
                names -> {
                  names.forEach(name -> bucketIndexesByListedName.putIfAbsent(name, index));
                  onAnswer.accept(names);
                }),
        answers -> false,
        answers -> true,
        answers ->
            callback.accept(
                answers == null
                    ? List.of()
                    : answers.all().stream().flatMap(List::stream).distinct().toList()));
  }

  /** A listing of a zonal bucket fails only together with its reads. */
  @Override
  public void listSlotsWithin(
      StoreClient client,
      String prefix,
      long timeoutNanos,
      Consumer<List<String>> callback,
      Runnable onTimeout) {
    listSlots(client, prefix, callback);
  }

  @Override
  public void getSlot(StoreClient client, String name, Consumer<@Nullable Found> callback) {
    Runnable readAllCopies =
        () ->
            requestCopies(
                client, name, (bucket, done) -> singleBucket.getSlot(bucket, name, done), callback);
    Integer index = bucketIndexesByListedName.remove(name);
    if (index == null) {
      readAllCopies.run();
      return;
    }
    Lifetime singleRead = new Lifetime();
    StoreClient bucket =
        requests.createBucketClient(client, index).createScopedClient(singleRead::isActive);
    Consumer<@Nullable Found> finishSingleRead =
        found -> {
          singleRead.close();
          Copy copy = parseCopy(name, found);
          if (copy != null && copy.isSegment()) {
            callback.accept(found);
          } else {
            readAllCopies.run();
          }
        };
    singleBucket.getSlot(bucket, name, finishSingleRead);
    bucket.scheduleTask(SINGLE_READ_NANOS, () -> finishSingleRead.accept(null));
  }

  @Override
  public void putTombstone(
      StoreClient client, String name, boolean isDoubled, Consumer<@Nullable Found> callback) {
    requestCopies(
        client,
        name,
        (bucket, done) -> singleBucket.putTombstone(bucket, name, /* isDoubled= */ false, done),
        callback);
  }

  /** Reports any copy of the segment; else a tombstone if every answer has one; else null. */
  private void requestCopies(
      StoreClient client,
      String name,
      BiConsumer<StoreClient, Consumer<@Nullable Found>> sender,
      Consumer<@Nullable Found> callback) {
    requests.sendRequest(
        client,
        createSender(name, sender),
        answers -> countSegments(answers.all()) > 0,
        answers -> true,
        answers -> callback.accept(answers == null ? null : selectObject(name, answers.all())));
  }

  private static @Nullable Found selectObject(String name, List<Copy> copies) {
    for (Copy copy : copies) {
      if (copy.isSegment()) {
        return copy.object();
      }
    }
    return copies.stream().allMatch(copy -> copy.object() != null)
        ? new Found(StreamFormat.encodeTombstone(name), "")
        : null;
  }

  @Override
  public void checkAnySaved(StoreClient client, List<String> names, Consumer<Boolean> callback) {
    Lifetime check = new Lifetime();
    StoreClient checkClient = client.createScopedClient(check::isActive);
    int[] pendingCount = {names.size()};
    for (String name : names) {
      requests.sendRequest(
          checkClient,
          createSender(name, (bucket, done) -> singleBucket.getSlot(bucket, name, done)),
          this::isSaved,
          answers -> !gracePeriod.isActive() && isUnsaved(answers),
          answers -> {
            boolean isSaved = answers != null && isSaved(answers);
            if (check.isActive() && (isSaved || answers == null || --pendingCount[0] == 0)) {
              check.close();
              callback.accept(isSaved);
            }
          });
    }
  }

  private boolean isSaved(Answers<Copy> answers) {
    return countSegments(answers.counted()) >= (isLossDeclared() ? 1 : ZonalSets.QUORUM_SIZE);
  }

  private boolean isUnsaved(Answers<Copy> answers) {
    return answers.counted().size() - countSegments(answers.counted())
        >= requests.getRequiredCount();
  }

  private static long countSegments(List<Copy> copies) {
    return copies.stream().filter(Copy::isSegment).count();
  }

  private static QuorumRequests.Sender<Copy> createSender(
      String name, BiConsumer<StoreClient, Consumer<@Nullable Found>> sender) {
    return (index, bucket, onAnswer, onDamaged) ->
        sender.accept(
            bucket,
            found -> {
              Copy copy = parseCopy(name, found);
              if (copy == null) {
                onDamaged.run();
              } else {
                onAnswer.accept(copy);
              }
            });
  }

  /** Returns null if the object is damaged. */
  private static @Nullable Copy parseCopy(String name, @Nullable Found found) {
    try {
      return new Copy(
          found, found != null && !StreamFormat.decodeSlot(name, found.body()).getTombstone());
    } catch (CorruptObjectException e) {
      return null;
    }
  }

  @Override
  public @Nullable Failure takeFailure() {
    return requests.takeFailure();
  }

  @Override
  public boolean isLossDeclared() {
    return requests.isLossDeclared();
  }
}
