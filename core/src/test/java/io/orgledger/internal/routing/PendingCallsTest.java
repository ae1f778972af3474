package io.orgledger.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import org.junit.jupiter.api.Test;

class PendingCallsTest {
  private final MemoryBudget memory = new MemoryBudget(32 << 20);
  private final PendingCalls pending = new PendingCalls(memory);

  @Test
  void admitsHalfOfTheWorkLimitForOneKey() {
    assertThat(admitUntilRefused("hot", ByteString.EMPTY)).isBetween(10_000, 10_500);
    assertThat(admitUntilRefused("other", ByteString.EMPTY)).isBetween(5000, 5250);
  }

  @Test
  void admitsSmallCallsThatShareACounterWithLargeOnes() {
    assertThat(admitUntilRefused("key", ByteString.copyFrom(new byte[1_000_000]))).isPositive();
    memory.getAccount("other", MemoryBudget.Priority.LOAD).createReservation().resize(4 << 20);

    assertThat(admitUntilRefused("key", ByteString.EMPTY)).isGreaterThan(1000);
  }

  private int admitUntilRefused(String key, ByteString input) {
    Request request = Request.newBuilder().setKey(key).setInput(input).build();
    int count = 0;
    while (pending.tryAdd(new Call(request, 0, 0, null, 0, Forward.getDefaultInstance()))) {
      count++;
    }
    return count;
  }
}
