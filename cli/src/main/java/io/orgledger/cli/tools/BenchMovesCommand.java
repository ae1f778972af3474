package io.orgledger.cli.tools;

import io.orgledger.testkit.bench.KeyMove;
import io.orgledger.testkit.bench.MachineLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Extracts an emulator's part of a report on the machine that has its data directory. */
@Command(
    name = "moves",
    description = "Print the moves of keys in an emulator's audit trail, for 'bench report'.",
    footer = {"", "Example:", "  orgledger bench moves /tmp/store >machine-4.txt"})
final class BenchMovesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The --data-dir of 'orgledger store --audit'.")
  Path dataDirectory;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    KeyMove.readAuditTrail(dataDirectory).forEach(move -> out.println(MachineLog.formatMove(move)));
    return ExitCode.OK;
  }
}
