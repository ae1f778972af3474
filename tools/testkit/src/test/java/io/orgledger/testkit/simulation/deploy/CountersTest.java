package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.deploy.Counters.Increment;
import org.junit.jupiter.api.Test;

class CountersTest {
  private final Counters counters = new Counters(1);

  @Test
  void acceptsConcurrentWritesInAnyOrder() {
    Increment first = startIncrement();
    Increment second = startIncrement();

    assertThat(finishIncrement(first, 2)).isTrue();
    assertThat(finishIncrement(second, 1)).isTrue();
    counters.checkTotalsAreDistinct();
  }

  @Test
  void reportsLostWrite() {
    finishIncrement(startIncrement(), 1);

    assertThatThrownBy(() -> finishIncrement(startIncrement(), 1))
        .hasMessageContaining("total 1, expected [2, 2]");
  }

  @Test
  void reportsDoubledWrite() {
    assertThatThrownBy(() -> finishIncrement(startIncrement(), 2))
        .hasMessageContaining("total 2, expected [1, 1]");
  }

  @Test
  void reportsConcurrentWritesWithOneTotal() {
    Increment first = startIncrement();
    finishIncrement(startIncrement(), 1);
    finishIncrement(first, 1);

    assertThatThrownBy(counters::checkTotalsAreDistinct).hasMessageContaining("not 1 to 2");
  }

  private Increment startIncrement() {
    return counters.startIncrement(0, 1);
  }

  private boolean finishIncrement(Increment increment, long total) {
    return counters.finishIncrement(
        increment,
        Response.newBuilder()
            .setStatus(Response.Status.STATUS_SAVED)
            .setResult(ByteString.copyFrom(Codec.LONG.encode(total)))
            .build());
  }
}
