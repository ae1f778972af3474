package io.orgledger.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that shows an entry of docs/known-issues.md. The test runs. It is reported
 * as skipped if it fails with {@link #message}, and as failed if it passes or fails otherwise.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** A substring of the message of the failure that the bug causes. */
  String message();
}
