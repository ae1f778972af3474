package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The records of a sealed log are on the heap only while a reservation covers them. */
class RecoveryMemoryTest {
  private static final int MEMORY_BYTES = 64 << 20;
  private static final int KEY_COUNT = 300;
  private static final long VALUE_BYTES = 20_000;

  private static final Command<Long, Long> PUT_VALUE =
      Command.of(
          "put_value",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, byteCount) -> {
            transaction.put("value", new byte[Math.toIntExact(byteCount)]);
            return 0L;
          });
  private static final Application APPLICATION =
      Application.newBuilder().addCommand(PUT_VALUE).build();

  private final GoldenBucket bucket = new GoldenBucket(1);

  @Test
  void freesTheOffersOfAClosedLogWhileItsHeadPutIsPending() {
    SimulatedReplica holder = startReplica("a");
    List<SimulatedReplica> survivors = List.of(startReplica("b"), startReplica("c"));
    bucket.world.runFor(Duration.ofSeconds(10));
    writeKeys(holder);
    List<WeakReference<Offer>> offers = new ArrayList<>();
    bucket
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              for (Offer offer : message.getOwnership().getOffersList()) {
                offers.add(new WeakReference<>(offer));
              }
              return false;
            });
    List<HeldRequest> headPuts = survivors.stream().map(this::holdHeadPut).toList();
    holder.getProcess().crash();
    bucket.world.waitUntil(
        () -> headPuts.stream().allMatch(HeldRequest::isCaptured), GoldenBucket.TIMEOUT);
    assertThat(countReachableOffers(offers)).isGreaterThan(20);

    for (SimulatedReplica survivor : survivors) {
      bucket.world.getStore().disconnectClient(survivor.getAddress());
      survivor.abandonLog();
    }
    bucket.world.runFor(Duration.ofSeconds(2));

    assertThat(countReachableOffers(offers)).isLessThanOrEqualTo(headPuts.size());
  }

  @Test
  void readsOnlyAsManyRecordsAsItCanReserve() {
    SimulatedReplica holder = startReplica("a");
    writeKeys(holder);
    holder.getProcess().crash();
    HeldRequest runGet =
        bucket
            .world
            .getStore()
            .holdNext(request -> request.isGet(ObjectNames.getRunPrefix(holder.getLogId())));
    SimulatedReplica successor = startReplica("b");
    MemoryBudget memory = successor.getMemoryBudget();
    long workLimitBytes = memory.getWorkLimitBytes();
    // A batch must leave 30% of the work limit free, so 20% remain for it.
    memory
        .getAccount("other_work", MemoryBudget.Priority.REQUEST)
        .createReservation()
        .resize(workLimitBytes / 2);
    bucket.world.waitUntil(runGet::isCaptured, GoldenBucket.TIMEOUT);
    runGet.release();
    MemoryBudget.Account batches =
        memory.getAccount("recoveries", MemoryBudget.Priority.LOAD).getLargeItemAccount();
    AtomicLong peakBytes = new AtomicLong();

    bucket.world.waitUntil(
        () -> {
          peakBytes.accumulateAndGet(batches.getHeldBytes(), Math::max);
          return successor.getHeldKeyCount() == KEY_COUNT;
        },
        Duration.ofMinutes(2));

    assertThat(peakBytes.get()).isBetween(workLimitBytes / 10, workLimitBytes / 5);
    assertThat(batches.getHeldBytes()).isZero();
  }

  private SimulatedReplica startReplica(String name) {
    return bucket.startReplica(name, MEMORY_BYTES, APPLICATION);
  }

  private void writeKeys(SimulatedReplica replica) {
    for (int index = 0; index < KEY_COUNT; index++) {
      var write = Write.of("org-" + index, RequestId.of("id"), PUT_VALUE, VALUE_BYTES);
      assertThat(bucket.submitRequest(replica, Messages.encodeWrite(write)).getStatus())
          .isEqualTo(Status.STATUS_SAVED);
    }
  }

  private HeldRequest holdHeadPut(SimulatedReplica replica) {
    return bucket
        .world
        .getStore()
        .holdNext(
            request ->
                request.isPut(ObjectNames.HEAD_PREFIX)
                    && request.clientAddress().equals(replica.getAddress()));
  }

  private static long countReachableOffers(List<WeakReference<Offer>> offers) {
    System.gc();
    return offers.stream().filter(offer -> offer.get() != null).count();
  }
}
