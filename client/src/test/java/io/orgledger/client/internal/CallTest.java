package io.orgledger.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Request;
import io.orgledger.internal.routing.ErrorResponses;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void endsWithTooManyKeysUnlessAnotherAttemptIsOpen(int attemptCount) {
    Request write = Request.newBuilder().setKind(Request.Kind.KIND_WRITE).build();
    Call call = new Call(write, 0, Runnable::run, (index, response) -> {}, 0);
    for (int attemptId = 1; attemptId <= attemptCount; attemptId++) {
      call.startAttempt(attemptId, 0);
    }

    assertThat(call.finishAttempt(ErrorResponses.TOO_MANY_KEYS)).isEqualTo(attemptCount == 1);
  }
}
