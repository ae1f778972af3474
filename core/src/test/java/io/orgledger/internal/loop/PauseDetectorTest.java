package io.orgledger.internal.loop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Stops a child process that runs a {@link PauseDetector}. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
public class PauseDetectorTest {
  private static final long PAUSE_MILLIS = 450;

  @Test
  void measuresTimeUnderSigstop() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                PauseDetectorTest.class.getName())
            .start();
    try (BufferedReader output = child.inputReader(UTF_8)) {
      assertThat(output.readLine()).isEqualTo("started");
      long startNanos = System.nanoTime();
      while (!output.ready()) {
        sendSignal(child, "STOP");
        Thread.sleep(PAUSE_MILLIS);
        sendSignal(child, "CONT");
        Thread.sleep(100);
      }

      assertThat(Long.parseLong(output.readLine())).isLessThan(System.nanoTime() - startNanos);
    } finally {
      child.destroyForcibly();
    }
  }

  /** Prints the paused nanoseconds once they exceed one pause. */
  public static void main(String[] arguments) throws InterruptedException {
    PauseDetector detector = new PauseDetector();
    detector.start(() -> false);
    System.out.println("started");
    while (NANOSECONDS.toMillis(detector.getPausedNanos()) <= PAUSE_MILLIS) {
      Thread.sleep(10);
    }
    System.out.println(detector.getPausedNanos());
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
  }
}
