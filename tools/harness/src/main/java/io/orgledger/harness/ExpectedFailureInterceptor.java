package io.orgledger.harness;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    requireFailure(
        invocation, method.getExecutable().getAnnotation(ExpectedFailure.class).message());
  }

  static void requireFailure(Invocation<Void> invocation, String expectedMessage) {
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      if (String.valueOf(failure.getMessage()).contains(expectedMessage)) {
        throw new TestAbortedException("expected failure: " + expectedMessage, failure);
      }
      throw new AssertionError(
          "the failure lacks the message \"" + expectedMessage + "\"", failure);
    }
    throw new AssertionError("the test passed: remove @ExpectedFailure and its known issue");
  }
}
