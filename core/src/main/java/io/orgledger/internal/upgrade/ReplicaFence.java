package io.orgledger.internal.upgrade;

import io.orgledger.internal.log.ExternalSealer;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Release;
import io.orgledger.internal.store.StoreClient;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops replicas whose release is below the cluster's feature level. A new ETag of the generation
 * object keeps such a replica from rejoining, and a seal keeps it from committing. Each step is a
 * compare-and-swap of an object that only that replica wrote, so any number of processes may fence.
 */
final class ReplicaFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFence.class);
  private static final int CONCURRENCY = 32;
  private static final String SEALER_NAME = "format upgrade";

  private final StoreClient store;

  ReplicaFence(StoreClient store) {
    this.store = store;
  }

  /** Fences every replica that does not support {@code level}, also one without a log. */
  void fenceAll(FeatureLevel level, Runnable onFenced) {
    runForEachObject(
        ObjectNames.GENERATION_PREFIX,
        (name, next) ->
            rewriteGeneration(
                name, record -> !Release.supportsLevel(record.getRelease(), level), next),
        () ->
            runForEachObject(
                ObjectNames.MEMBER_PREFIX,
                (name, next) -> sealIfUnsupported(name, level, next),
                onFenced));
  }

  /** Fences the replica of {@code member}, unless a later process has taken its name. */
  void fenceMember(Member member, Runnable onFenced) {
    rewriteGeneration(
        ObjectNames.getGenerationName(member.name()),
        record -> record.getLogId() == member.logId(),
        () -> sealLog(member.logId(), onFenced));
  }

  private void rewriteGeneration(String name, Predicate<MemberRecord> isTarget, Runnable next) {
    store.get(
        GetRequest.of(name),
        result -> {
          if (!(result instanceof Found found)) {
            next.run();
            return;
          }
          MemberRecord record;
          try {
            record = ObjectFormat.GENERATION.decode(name, found.body(), MemberRecord.parser());
          } catch (CorruptObjectException e) {
            skipObject(String.valueOf(e.getMessage()), next);
            return;
          }
          if (!isTarget.test(record) || record.getState() == MemberRecord.State.SEALED) {
            next.run();
            return;
          }
          store.compareAndSwap(
              name,
              ObjectFormat.GENERATION.encode(
                  record.toBuilder().setState(MemberRecord.State.SEALED).build(),
                  store.getFeatureLevel()),
              found.etag(),
              /* hedgeDelayNanos= */ 0,
              swap -> rewriteGeneration(name, isTarget, next));
        });
  }

  private void sealIfUnsupported(String memberName, FeatureLevel level, Runnable next) {
    long logId;
    try {
      logId = MemberCodec.parseObjectName(memberName).logId();
    } catch (CorruptObjectException e) {
      skipObject(String.valueOf(e.getMessage()), next);
      return;
    }
    MemberReleases.readRelease(
        store,
        memberName,
        release -> {
          if (release == null || Release.supportsLevel(release, level)) {
            next.run();
          } else {
            sealLog(logId, next);
          }
        });
  }

  private void sealLog(long logId, Runnable next) {
    new ExternalSealer(store, SEALER_NAME).sealLog(logId, next, damage -> skipObject(damage, next));
  }

  /** Its replica cannot use a damaged object either, and the other keys must not wait. */
  private static void skipObject(String damage, Runnable next) {
    LOGGER.warn("the fence of earlier releases skips a damaged object: {}", damage);
    next.run();
  }

  private void runForEachObject(String prefix, BiConsumer<String, Runnable> task, Runnable onDone) {
    store.listAll(
        prefix,
        names -> {
          Iterator<String> remaining = names.iterator();
          int[] runningCount = {CONCURRENCY};
          Runnable onExhausted =
              () -> {
                if (--runningCount[0] == 0) {
                  onDone.run();
                }
              };
          for (int index = 0; index < CONCURRENCY; index++) {
            runNextTask(remaining, task, onExhausted);
          }
        });
  }

  private static void runNextTask(
      Iterator<String> names, BiConsumer<String, Runnable> task, Runnable onExhausted) {
    if (names.hasNext()) {
      task.accept(names.next(), () -> runNextTask(names, task, onExhausted));
    } else {
      onExhausted.run();
    }
  }
}
