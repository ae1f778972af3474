package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import org.junit.jupiter.api.Test;

class KeyThrottleTest {
  private static final int CAPACITY = 32_768;
  private static final int REPLICA_COUNT = 8;

  private final PendingCalls pending = new PendingCalls(CAPACITY);

  @Test
  void admitsThreeQuartersOfTheCapacityForOneKey() {
    assertThat(admitUntilRefused("hot", 0)).isEqualTo(CAPACITY / 4 * 3);
    assertThat(pending.tryAdd(createCall("other"), () -> 0)).isTrue();
  }

  @Test
  void limitsAThrottledKeyToItsShareUntilTheThrottleExpires() {
    pending.throttleKey(createCall("hot"), REPLICA_COUNT, 0);

    assertThat(admitUntilRefused("hot", 0)).isEqualTo(CAPACITY / 4 * 3 / REPLICA_COUNT);
    assertThat(admitUntilRefused("other", 0)).isGreaterThan(CAPACITY / 4);
    assertThat(admitUntilRefused("hot", SECONDS.toNanos(2))).isPositive();
  }

  private int admitUntilRefused(String key, long nowNanos) {
    int count = 0;
    while (pending.tryAdd(createCall(key), () -> nowNanos)) {
      count++;
    }
    return count;
  }

  private static Call createCall(String key) {
    Request request = Request.newBuilder().setKey(key).build();
    return new Call(request, 0, response -> {}, 0, Forward.getDefaultInstance());
  }
}
