package io.orgledger.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;

/** The outcome of a command that ran in this JVM. */
record CommandResult(int exitCode, String out, String err) {
  /** Runs a command line whose arguments are separated by single spaces. */
  static CommandResult runCommand(String commandLine) {
    return runCommand(List.of(commandLine.split(" ")), Map.of());
  }

  static CommandResult runCommand(List<String> arguments, Map<String, String> environment) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode = Main.execute(arguments, environment, new PrintWriter(out), new PrintWriter(err));
    return new CommandResult(exitCode, out.toString(), err.toString());
  }
}
