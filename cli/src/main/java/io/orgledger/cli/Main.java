package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.cli.tools.BenchCommand;
import io.orgledger.cli.tools.ChaosCommand;
import io.orgledger.cli.tools.CheckCommand;
import io.orgledger.cli.tools.ClusterCommand;
import io.orgledger.cli.tools.DemoCommand;
import io.orgledger.cli.tools.ModelCommand;
import io.orgledger.cli.tools.SimulateCommand;
import io.orgledger.cli.tools.StoreCommand;
import io.orgledger.internal.store.Release;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point. A subcommand is a {@code Callable<Integer>} that returns the exit code. It
 * reports an expected failure by throwing an exception whose message names the cause.
 */
@Command(
    name = "orgledger",
    description = "Per-organization state on an object store, saved exactly once.",
    synopsisSubcommandLabel = "COMMAND",
    version = "orgledger " + Release.VERSION,
    footer = {
      "",
      "Every flag has an environment variable: --data-dir is ORGLEDGER_DATA_DIR.",
      "",
      "Example:",
      "  orgledger demo"
    })
public final class Main implements Callable<Integer> {
  private static final int HELP_WIDTH = 100;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Print the version of this release.")
  boolean versionRequested;

  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Print the stack trace of an error.")
  boolean stackTraceRequested;

  @Spec CommandSpec spec;

  private Main() {}

  public static void main(String[] arguments) {
    exitIfUndecodable(arguments);
    if (List.of(arguments).indexOf("simulate") == 0 && !List.of(arguments).contains("--trace")) {
      // Thousands of replicas would log the faults that they are given on purpose.
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    }
    System.exit(
        execute(
            List.of(arguments),
            System.getenv(),
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8)));
  }

  /** A damaged name would select another organization, which reads as empty without an error. */
  private static void exitIfUndecodable(String[] arguments) {
    String encoding = System.getProperty("sun.jnu.encoding");
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0 && !UTF_8.name().equals(encoding)) {
        System.err.printf(
            "orgledger: argument %d is not valid in the locale's encoding %s; set LC_ALL to an"
                + " installed UTF-8 locale, such as C.UTF-8%n",
            index + 1, encoding);
        System.exit(ExitCode.USAGE);
      }
    }
  }

  /** Runs when no subcommand is given. */
  @Override
  public Integer call() {
    spec.commandLine().usage(spec.commandLine().getErr());
    return ExitCode.USAGE;
  }

  /** Returns the subcommands by name, in the order of the help text. */
  static Map<String, Class<?>> getSubcommands() {
    Map<String, Class<?>> subcommands = new LinkedHashMap<>();

    subcommands.put("demo", DemoCommand.class);
    subcommands.put("cluster", ClusterCommand.class);
    subcommands.put("store", StoreCommand.class);
    subcommands.put("init", InitCommand.class);
    subcommands.put("replica", ReplicaCommand.class);
    subcommands.put("get", GetCommand.class);
    subcommands.put("status", StatusCommand.class);
    subcommands.put("orgs", OrgsCommand.class);
    subcommands.put("explain", ExplainCommand.class);
    subcommands.put("jobs", JobsCommand.class);
    subcommands.put("resume", ResumeCommand.class);
    subcommands.put("restore", RestoreCommand.class);
    subcommands.put("quarantine", QuarantineCommand.class);
    subcommands.put("export", ExportCommand.class);
    subcommands.put("import", ImportCommand.class);
    subcommands.put("replicate", ReplicateCommand.class);
    subcommands.put("promote", PromoteCommand.class);
    subcommands.put("fsck", FsckCommand.class);
    subcommands.put("migrate", MigrateCommand.class);
    subcommands.put("rotate-peer-keys", RotatePeerKeysCommand.class);
    subcommands.put("zonal", ZonalCommand.class);
    subcommands.put("bench", BenchCommand.class);
    subcommands.put("chaos", ChaosCommand.class);
    subcommands.put("check", CheckCommand.class);
    subcommands.put("simulate", SimulateCommand.class);
    subcommands.put("model", ModelCommand.class);
    subcommands.put("create-class-archive", ClassArchiveCommand.class);
    return subcommands;
  }

  /** Runs one command. Returns 0 on success, 1 on failure and 2 on a usage error. */
  static int execute(
      List<String> arguments, Map<String, String> environment, PrintWriter out, PrintWriter err) {
    Main main = new Main();
    CommandLine commandLine = new CommandLine(main);
    Map<String, Class<?>> subcommands = getSubcommands();
    // Building a subcommand's model is reflection that a starting replica would have to wait for.
    if (!arguments.isEmpty() && subcommands.containsKey(arguments.get(0))) {
      subcommands.keySet().retainAll(List.of(arguments.get(0)));
    }
    subcommands.forEach(commandLine::addSubcommand);
    int exitCode =
        commandLine
            .setOut(out)
            .setErr(err)
            .setUsageHelpWidth(HELP_WIDTH)
            .setUsageHelpLongOptionsMaxWidth(30)
            // An organization's name may start with @.
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setDefaultValueProvider(new EnvironmentDefaults(environment, arguments))
            .setParameterExceptionHandler(Main::reportUsageError)
            .setExecutionExceptionHandler(main::reportFailure)
            .execute(arguments.toArray(String[]::new));
    // A replica's output is not its result.
    if (exitCode == ExitCode.OK && out.checkError() && arguments.indexOf("replica") != 0) {
      err.println("orgledger: cannot write to standard output");
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  private static int reportUsageError(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    PrintWriter err = command.getErr();
    err.println(name + ": " + describeUsageError(exception));
    UnmatchedArgumentException.printSuggestions(exception, err);
    err.println("Run '" + name + " --help' for the flags and an example.");
    return ExitCode.USAGE;
  }

  /** Omits what follows an unknown flag, which may be a secret. */
  private static String describeUsageError(ParameterException exception) {
    List<String> unmatched =
        exception instanceof UnmatchedArgumentException e ? e.getUnmatched() : List.of();
    return unmatched.stream()
        .filter(argument -> argument.startsWith("-"))
        .findFirst()
        .map(flag -> "Unknown option: '" + flag.split("=")[0] + "'")
        .orElse(String.valueOf(exception.getMessage()));
  }

  private int reportFailure(Exception exception, CommandLine command, ParseResult unused) {
    Throwable cause = exception;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    // The message of a file system exception is only the path; its class names the cause.
    boolean needsClassName = cause.getMessage() == null || cause instanceof FileSystemException;
    PrintWriter err = command.getErr();
    err.println(
        command.getCommandSpec().qualifiedName()
            + ": "
            + (needsClassName ? cause.toString() : cause.getMessage()));
    if (stackTraceRequested) {
      exception.printStackTrace(err);
    }
    return ExitCode.SOFTWARE;
  }
}
