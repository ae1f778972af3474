package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The slot requests of the fences that one process runs together, so that the dead logs of one
 * stream cost one read and one tombstone for each slot. A fence needs only what a slot holds or has
 * held, which another fence's request shows as well as its own (rule 16).
 */
final class SharedSlotRequests {
  private final boolean retainsContents;
  private final Map<String, Found> contentsByName = new HashMap<>();
  private final Map<String, List<Waiter>> waitersByName = new HashMap<>();

  /** Sends one request with the given client, and reports the slot, or null if it is absent. */
  interface Sender extends BiConsumer<StoreClient, Consumer<@Nullable Found>> {}

  private record Waiter(StoreClient store, Sender sender, Consumer<@Nullable Found> callback) {}

  /** A single scan needs no retained contents, and must read a damaged slot again. */
  SharedSlotRequests(boolean retainsContents) {
    this.retainsContents = retainsContents;
  }

  /**
   * Reports the contents of the slot {@code name}, unless {@code store} becomes inactive first.
   * Only the result of {@code sender} itself can be null.
   */
  void requestSlot(
      String name, StoreClient store, Sender sender, Consumer<@Nullable Found> callback) {
    Found contents = contentsByName.get(name);
    if (contents != null) {
      callback.accept(contents);
      return;
    }
    Waiter first = new Waiter(store, sender, callback);
    List<Waiter> running = waitersByName.get(name);
    if (running != null && hasActiveWaiter(running)) {
      running.add(first);
      return;
    }
    List<Waiter> waiters = new ArrayList<>(List.of(first));
    waitersByName.put(name, waiters);
    sender.accept(
        store.createClient(() -> hasActiveWaiter(waiters)),
        found -> finishRequest(name, waiters, found));
  }

  private void finishRequest(String name, List<Waiter> waiters, @Nullable Found found) {
    waitersByName.remove(name, waiters);
    if (found != null && retainsContents) {
      contentsByName.put(name, found);
    }
    for (int index = 0; index < waiters.size(); index++) {
      Waiter waiter = waiters.get(index);
      if (!waiter.store().isActive()) {
        continue;
      }
      if (found != null || index == 0) {
        waiter.callback().accept(found);
      } else {
        requestSlot(name, waiter.store(), waiter.sender(), waiter.callback());
      }
    }
  }

  private static boolean hasActiveWaiter(List<Waiter> waiters) {
    return waiters.stream().anyMatch(waiter -> waiter.store().isActive());
  }
}
