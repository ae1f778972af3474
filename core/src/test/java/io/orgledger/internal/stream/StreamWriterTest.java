package io.orgledger.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.StreamAppend;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class StreamWriterTest {
  private static final long WRITER_LOG_ID = 1;

  private static final class SilentPeers implements StreamPeers {
    @Override
    public View getView() {
      return View.EMPTY;
    }

    @Override
    public boolean isSuspected(long logId) {
      return false;
    }

    @Override
    public void sendMessage(long logId, StreamMessage.Builder message) {}
  }

  private final ManualScheduler scheduler = new ManualScheduler();
  private final TreeMap<String, Found> objects = new TreeMap<>();
  private final StoreClient store =
      new StoreClient(
          new InMemoryObjectStore(objects, scheduler::execute, 1000), scheduler, () -> true);
  private final StreamWriter writer =
      new StreamWriter(
          WRITER_LOG_ID,
          /* streamNumber= */ 1,
          scheduler,
          store,
          new RegionalSink(
              WRITER_LOG_ID, 1, new SlotStore(store), new SlotSweeper(WRITER_LOG_ID, store)),
          /* confirmLogOpen= */ Runnable::run,
          new SilentPeers(),
          StreamSettings.forZone(""),
          new Metrics());
  private final AttachmentId attachment = grantAttachment(2);

  @Test
  void purgeWaitsForBatchThatArrivesAfterItsStart() {
    appendBatch(1, /* rootLastBatch= */ 0, /* rootStartSlot= */ 0);
    // The holder has built batch 2 and a root with start slot 1 by now.
    BooleanSupplier isPurged = writer.startPurge();

    appendBatch(2, /* rootLastBatch= */ 1, /* rootStartSlot= */ 1);
    assertThat(listSlotNumbers()).containsExactly(1L);
    assertThat(isPurged.getAsBoolean()).as("purged while slot 1 has batch 2").isFalse();
    appendBatch(3, /* rootLastBatch= */ 2, /* rootStartSlot= */ 2);
    assertThat(isPurged.getAsBoolean()).as("purged before the pin passes the next slot").isFalse();
    appendBatch(4, /* rootLastBatch= */ 3, /* rootStartSlot= */ 3);

    assertThat(isPurged.getAsBoolean()).isTrue();
    assertThat(writer.hasEnded()).isFalse();
    appendBatch(2, /* rootLastBatch= */ 1, /* rootStartSlot= */ 1);
    assertThat(listSlotNumbers()).as("slots after a duplicate of batch 2").containsExactly(3L);
  }

  @Test
  void startsSlotBeforeTickWithoutHolderThatHadNoBatchInPreviousSlot() {
    grantAttachment(3);
    appendBatch(1, /* rootLastBatch= */ 0, /* rootStartSlot= */ 0);
    scheduler.runFor(Duration.ofMillis(12));

    writer.receiveAppend(
        attachment,
        StreamAppend.newBuilder().addBatches(StreamBatch.newBuilder().setNumber(2)).build());
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(listSlotNumbers()).containsExactly(0L, 1L);
  }

  private AttachmentId grantAttachment(long holderLogId) {
    return writer
        .grantAttachment(
            AttachRequest.newBuilder().setLogId(holderLogId).build(),
            new MemoryBudget(1 << 20)
                .getAccount("batches", MemoryBudget.Priority.BACKGROUND)
                .createReservation())
        .getAttachment();
  }

  /** Delivers one batch, and lets the writer put its segment and delete the unpinned ones. */
  private void appendBatch(long number, long rootLastBatch, long rootStartSlot) {
    writer.receiveAppend(
        attachment,
        StreamAppend.newBuilder()
            .setRootLastBatch(rootLastBatch)
            .setRootStartSlot(rootStartSlot)
            .addBatches(StreamBatch.newBuilder().setNumber(number))
            .build());
    scheduler.runFor(Duration.ofMillis(50));
    writer.deleteUnpinnedSegments(/* retriesDenied= */ false);
    scheduler.runFor(Duration.ofMillis(50));
  }

  private List<Long> listSlotNumbers() {
    return objects.keySet().stream()
        .filter(ObjectNames::isSlotName)
        .map(name -> ObjectNames.parseSlotName(name).slotNumber())
        .toList();
  }
}
