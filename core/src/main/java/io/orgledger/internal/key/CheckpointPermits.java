package io.orgledger.internal.key;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.StoreHealth;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The permits of the running checkpoints, which bound their memory. A checkpoint that waits for a
 * failing object exchanges its permit for a reservation, so that other keys' checkpoints go on.
 */
final class CheckpointPermits {
  /**
   * A checkpoint holds a few pages at a time. The pages that it puts have their own reservation.
   */
  private static final long MAX_RESERVATION_BYTES = 256 << 10;

  private static final long BASE_RESERVATION_BYTES = 4 << 10;

  private final ConcurrencyLimiter<HeldKey> limiter;
  private final StoreHealth storeHealth;
  private final MemoryBudget.Account account;
  private final Map<HeldKey, Long> bytesByPermitHolder = new LinkedHashMap<>();
  private final Map<HeldKey, Reservation> reservations = new HashMap<>();

  CheckpointPermits(
      ConcurrencyLimiter<HeldKey> limiter,
      StoreHealth storeHealth,
      MemoryBudget memory,
      Lifetime lifetime) {
    this.limiter = limiter;
    this.storeHealth = storeHealth;
    account = memory.getAccount("checkpoint_retries", MemoryBudget.Priority.BACKGROUND, lifetime);
  }

  /** Takes over the permit that the limiter has given to {@code held}. */
  void addCheckpoint(HeldKey held, KeyState state) {
    long sizeBytes = BASE_RESERVATION_BYTES + state.getStateBytes() + state.getMemoryBytes();
    bytesByPermitHolder.put(held, Math.min(MAX_RESERVATION_BYTES, sizeBytes));
  }

  void removeCheckpoint(HeldKey held) {
    Reservation reservation = reservations.remove(held);
    if (reservation != null) {
      reservation.release();
    } else {
      releasePermit(held);
    }
  }

  void releasePermitsOfFailingKeys() {
    for (var entry : List.copyOf(bytesByPermitHolder.entrySet())) {
      HeldKey held = entry.getKey();
      Reservation reservation =
          storeHealth.isKeyFailing(held.getKey()) ? account.tryReserve(entry.getValue()) : null;
      if (reservation != null) {
        reservations.put(held, reservation);
        releasePermit(held);
      }
    }
  }

  private void releasePermit(HeldKey held) {
    // A checkpoint that waits for a deleted head has already released its permit.
    if (bytesByPermitHolder.remove(held) != null) {
      limiter.finishTask();
    }
  }
}
