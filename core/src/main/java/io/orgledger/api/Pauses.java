package io.orgledger.api;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds and resumes {@linkplain Transaction#setPaused paused} keys, such as those of a restore.
 * Every replica has registered {@link #RESUME}, so this needs no command of the application.
 */
public final class Pauses {
  private static final Codec<Boolean> PAUSED =
      Codec.of(paused -> new byte[paused ? 1 : 0], bytes -> bytes.length != 0);

  /** Ends the pause of a key. Submit it like any command, through a replica or a client. */
  public static final Command<Empty, Empty> RESUME =
      Command.of(
          "orgledger:resume",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.setPaused(false);
            return none;
          });

  /**
   * Lets a paused key deliver its messages until it is paused again, while its timers and other
   * outbox entries stay paused. It has an effect only after the restore of an export. Returns
   * whether the key is paused. Needs feature level 4.
   */
  public static final Command<Empty, Boolean> RESUME_MESSAGES =
      Command.of(
          "orgledger:resume-messages",
          1,
          Codec.EMPTY,
          PAUSED,
          (transaction, none) -> {
            transaction.resumeMessages();
            return transaction.isPaused();
          });

  /** Returns whether a key is paused. Every replica has registered it. */
  public static final Query<Empty, Boolean> IS_PAUSED =
      Query.of("orgledger:paused", 1, Codec.EMPTY, PAUSED, (view, none) -> view.isPaused());

  private static final int PAGE_SIZE = 500;

  private Pauses() {}

  /**
   * Resumes every paused key, and returns their number. Blocks, so do not call it from a callback.
   *
   * @throws RuntimeException if a read or write fails; for an unreadable key, after the others are
   *     resumed. Calling this again continues the work
   */
  public static long resumeAll(Replica replica) {
    long[] resumedCount = {0};
    forEachPage(
        replica.getStoreReader(),
        keys -> {
          keys.stream()
              .map(key -> replica.submit(key, RequestId.random(), RESUME, Empty.INSTANCE))
              .toList()
              .forEach(result -> result.join().requireValue());
          resumedCount[0] += keys.size();
        });
    return resumedCount[0];
  }

  /**
   * Reads every key, and passes the paused ones to {@code consumer}, up to 500 at a time. Then
   * throws the failure of the first unreadable key, if there is one.
   */
  public static void forEachPage(StoreReader reader, Consumer<List<String>> consumer) {
    List<OrgledgerException> failures = new ArrayList<>();
    forEachPage(
        reader,
        consumer,
        (key, failure) -> {
          if (failures.isEmpty()) {
            failures.add(failure);
          }
        });
    if (!failures.isEmpty()) {
      throw new CompletionException(failures.get(0));
    }
  }

  /**
   * Like {@link #forEachPage(StoreReader, Consumer)}, but passes each unreadable key to {@code
   * onUnreadable}.
   */
  public static void forEachPage(
      StoreReader reader,
      Consumer<List<String>> consumer,
      BiConsumer<String, OrgledgerException> onUnreadable) {
    Set<String> unreadableKeys = new HashSet<>();
    BiConsumer<String, OrgledgerException> reportOnce =
        (key, failure) -> {
          if (unreadableKeys.add(key)) {
            onUnreadable.accept(key, failure);
          }
        };
    String cursor = null;
    do {
      KeyPage page = reader.listKeys(cursor, PAGE_SIZE).join();
      consumer.accept(selectPaused(reader, page.keys(), reportOnce));
      cursor = page.nextCursor();
    } while (cursor != null);
    for (String key : reader.listKeysWithoutHead().join()) {
      String problem = "cannot read key " + key + ": its head is absent";
      reportOnce.accept(
          key, new OrgledgerException(OrgledgerException.Reason.CORRUPT, problem, null));
    }
  }

  /** Reads {@code keys} in parallel, and returns the paused ones. Blocks. */
  public static List<String> selectPaused(StoreReader reader, List<String> keys) {
    return selectPaused(
        reader,
        keys,
        (key, failure) -> {
          throw new CompletionException(failure);
        });
  }

  /**
   * Like {@link #selectPaused(StoreReader, List)}, but passes each unreadable key to {@code
   * onUnreadable}.
   */
  public static List<String> selectPaused(
      StoreReader reader, List<String> keys, BiConsumer<String, OrgledgerException> onUnreadable) {
    List<CompletableFuture<QueryResult<Boolean>>> results =
        keys.stream().map(key -> reader.query(key, IS_PAUSED, Empty.INSTANCE)).toList();
    List<String> pausedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      try {
        if (results.get(index).join().requireValue()) {
          pausedKeys.add(keys.get(index));
        }
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof OrgledgerException failure) || !failure.isLimitedToKey()) {
          throw e;
        }
        onUnreadable.accept(keys.get(index), failure);
      }
    }
    return pausedKeys;
  }
}
