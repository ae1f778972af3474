package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RollingDeployOverlapTest {
  @Test
  void replacesHalfOfTheReplicasAtATime() {
    var firstTwoStarted = new CountDownLatch(2);
    var hasFirstEnded = new AtomicBoolean();
    List<String> replacedBeforeFirstEnd = new ArrayList<>();
    // Only the replacement of "a" ends, once it overlaps that of "b". The third ends the deploy.
    Function<String, Callable<String>> replacer =
        name -> {
          if (!hasFirstEnded.get()) {
            replacedBeforeFirstEnd.add(name);
          }
          return () -> {
            if (name.equals("c")) {
              throw new IOException("third replacement");
            }
            firstTwoStarted.countDown();
            (name.equals("a") ? firstTwoStarted : new CountDownLatch(1)).await();
            hasFirstEnded.set(true);
            return name;
          };
        };

    assertThatThrownBy(
            () ->
                RollingDeploy.runReplacements(
                    List.of("a", "b", "c", "d"), replacer, Duration.ZERO, Long.MAX_VALUE))
        .hasRootCauseMessage("third replacement");
    assertThat(replacedBeforeFirstEnd).containsExactly("a", "b");
  }
}
