package io.orgledger.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ForwardTableTest {
  @Test
  void findsOnlyPendingCallsWhileSlotsAreReusedAndTheTableGrows() {
    var table = new ForwardTable();
    var random = new SplittableRandom(1);
    List<Call> pending = new ArrayList<>();
    List<Call> answered = new ArrayList<>();
    Set<Long> forwardIds = new HashSet<>();
    for (int step = 0; step < 5_000; step++) {
      if (pending.isEmpty() || random.nextInt(100) < 53) {
        var call =
            new Call(Request.getDefaultInstance(), 0, 0, null, 0, Forward.getDefaultInstance());
        table.addCall(call);
        assertThat(forwardIds.add(call.forwardId)).isTrue();
        pending.add(call);
      } else {
        Call call = pending.remove(random.nextInt(pending.size()));
        table.removeCall(call);
        answered.add(call);
      }
    }

    assertThat(pending).hasSizeGreaterThan(100).allMatch(c -> table.findCall(c.forwardId) == c);
    assertThat(answered).allMatch(call -> table.findCall(call.forwardId) == null);
  }
}
