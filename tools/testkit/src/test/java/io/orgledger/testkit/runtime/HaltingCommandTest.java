package io.orgledger.testkit.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.harness.ChildProcess;
import io.orgledger.harness.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HaltingCommandTest {
  private static final int HALT_CODE = 9;
  private static final int QUARANTINED_CODE = 10;

  static final class Holder {
    public static void main(String[] arguments) {
      Command<Empty, Empty> halt =
          Command.of(
              "halt",
              1,
              Codec.EMPTY,
              Codec.EMPTY,
              (transaction, none) -> {
                Runtime.getRuntime().halt(HALT_CODE);
                return none;
              });
      Replica replica = JoinTest.newBuilder(arguments[0], "a").addCommand(halt).build();
      replica.start();
      Write<Empty> write = Write.of("acme", RequestId.of("id"), halt, Empty.INSTANCE);
      String code = replica.submit(write, Duration.ofMinutes(1)).join().errorCode();
      System.exit(code.equals(ErrorCodes.QUARANTINED) ? QUARANTINED_CODE : 1);
    }
  }

  @Test
  @ExpectedFailure(message = "exit code of the third holder")
  void costsAtMostTwoHolders(@TempDir Path directory) throws Exception {
    var options = new EmulatorOptions(directory.resolve("store"), "ledger").setThreadCount(1);
    try (var emulator = Emulator.start(options)) {
      List<String> command =
          List.of(
              System.getProperty("java.home") + "/bin/java",
              "-XX:TieredStopAtLevel=1",
              "-cp",
              System.getProperty("java.class.path"),
              Holder.class.getName(),
              emulator.getEndpoint().toString());
      int exitCode = 0;
      for (int index = 0; index < 3; index++) {
        var holder =
            new ChildProcess(ChildProcess.newBuilder(command, Map.of()), directory.resolve("log"));
        exitCode = holder.getExitCode().get(90, SECONDS);
        assertThat(exitCode).isIn(HALT_CODE, QUARANTINED_CODE);
      }

      assertThat(exitCode).as("exit code of the third holder").isEqualTo(QUARANTINED_CODE);
    }
  }
}
