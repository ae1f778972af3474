package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryPermitsTest {
  private static final int MESSAGE_BYTES = 200;

  private final DeliveryPermits permits =
      new DeliveryPermits(
          new ManualScheduler(),
          new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20))
              .getAccount("outbox", MemoryBudget.Priority.BACKGROUND),
          256);

  @ParameterizedTest
  @CsvSource({"9, 200", "63, 200", "9, 262144"})
  void grantsPermitAfterOtherKeysTookAllTheyCanGet(int keyCount, int messageBytes) {
    for (int index = 0; index < keyCount; index++) {
      while (permits.requestGrant("key-" + index, messageBytes)) {
        var unused = permits.takePermit("key-" + index);
      }
    }

    assertThat(permits.requestGrant("other", MESSAGE_BYTES)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 262_144})
  void reservesPermitsFromKeysWhoseAttemptsFailed(int messageBytes) {
    for (int index = 0; index < 1000; index++) {
      permits.recordAttempt("key-" + index, /* hasFailed= */ true);
      permits.requestGrant("key-" + index, messageBytes);
    }

    assertThat(permits.grantNext(key -> true)).isNull();
    assertThat(permits.requestGrant("other", MESSAGE_BYTES)).isTrue();
    permits.recordAttempt("key-999", /* hasFailed= */ false);
    assertThat(permits.grantNext(key -> true)).isEqualTo("key-999");
    permits.cancelGrant("other");
    permits.cancelGrant("key-999");
    permits.cancelGrant("key-0");
    assertThat(permits.grantNext(key -> true)).startsWith("key-");
  }
}
