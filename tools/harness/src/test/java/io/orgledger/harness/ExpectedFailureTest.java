package io.orgledger.harness;

import static io.orgledger.harness.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void skipsTestThatFailsWithExpectedMessage() {
    assertThatThrownBy(() -> requireFailure(() -> fail("charge count is 2"), "charge count"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void failsTestThatFailsWithAnotherMessage() {
    assertThatThrownBy(() -> requireFailure(() -> fail("timeout"), "charge count"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("lacks the message");
  }

  @Test
  void failsTestThatPasses() {
    assertThatThrownBy(() -> requireFailure(() -> null, "charge count"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the test passed");
  }
}
