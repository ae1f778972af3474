package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliverySlotsTest {
  private static final int MESSAGE_BYTES = 200;

  private final DeliverySlots slots =
      new DeliverySlots(
          new ManualScheduler(),
          new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20))
              .getAccount("outbox", MemoryBudget.Priority.BACKGROUND),
          256);

  @ParameterizedTest
  @CsvSource({"9, 200", "63, 200", "9, 262144"})
  void grantsSlotAfterOtherKeysTookAllTheyCanGet(int keyCount, int messageBytes) {
    for (int index = 0; index < keyCount; index++) {
      while (slots.requestGrant("key-" + index, messageBytes)) {
        var unused = slots.takeSlot("key-" + index);
      }
    }

    assertThat(slots.requestGrant("other", MESSAGE_BYTES)).isTrue();
  }
}
