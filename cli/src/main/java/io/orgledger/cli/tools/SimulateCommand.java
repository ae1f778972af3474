package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.check.Property;
import io.orgledger.testkit.simulation.swarm.SeedRunner;
import io.orgledger.testkit.simulation.swarm.Simulation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs seeded simulations, and exits with 1 if any breaks a promise. */
@Command(
    name = "simulate",
    description = "Run the protocol under simulated faults, and check every promise.",
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  orgledger simulate --seed 1 --count 1000",
      "  orgledger simulate --seed 17 --trace",
      "  orgledger simulate --deploy 100 --style replace --faults crash,pause,third"
    })
public final class SimulateCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final long MAX_RANDOM_SEED = 1_000_000_000_000L;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: random.")
  @Nullable Long seed;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of consecutive seeds. Default: 1 with --seed, otherwise 100.")
  @Nullable Long count;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "The number of seeds, or of replicas of a deploy, that run at once. Default: one for each core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      defaultValue = "10",
      paramLabel = "N",
      description = "Start no further seed after this many failures. Default: ${DEFAULT-VALUE}.")
  int maxFailureCount;

  @Option(
      names = "--trace",
      description = "Print every request, message and fault of one seed, and the replicas' logs.")
  boolean trace;

  @ArgGroup(exclusive = false, heading = "A fleet under load, with limited CPU:%n")
  @Nullable DeploySimulationOptions deployOptions;

  @Spec CommandSpec spec;

  private long startNanos;
  private long lastProgressNanos;
  private long finishedCount;
  private long failureCount;
  private long writeCount;
  private long roundCount;
  private long digest;
  private final Map<Property, Long> ledgerCheckCounts = new EnumMap<>(Property.class);
  private Duration simulatedTime = Duration.ZERO;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    long seedCount = count != null ? count : seed != null ? 1 : 100;
    Flags.checkUsage(
        spec,
        seedCount > 0 && threadCount > 0 && maxFailureCount > 0,
        "--count, --threads and --max-failures must be positive, got %d, %d and %d"
            .formatted(seedCount, threadCount, maxFailureCount));
    Flags.checkUsage(spec, !trace || seedCount == 1, "--trace needs one seed, as in --seed 17");
    long firstSeed = seed != null ? seed : ThreadLocalRandom.current().nextLong(MAX_RANDOM_SEED);
    if (deployOptions != null) {
      Flags.checkUsage(spec, !trace && count == null, "--deploy excludes --trace and --count");
      return deployOptions.runSimulation(spec, firstSeed, threadCount);
    }
    startNanos = System.nanoTime();
    lastProgressNanos = startNanos;
    if (trace) {
      Simulation.Result result = Simulation.run(firstSeed, getOut()::println);
      if (result.failure() != null) {
        result.failure().printStackTrace(getOut());
      }
      recordResult(result);
    } else {
      SeedRunner.runSeeds(firstSeed, seedCount, threadCount, this::recordResult);
    }
    if (!ledgerCheckCounts.isEmpty()) {
      getOut()
          .printf(
              "ledger: checked %d invoices, %d charges, %d transactions and %d jobs%n",
              ledgerCheckCounts.get(Property.BILLING),
              ledgerCheckCounts.get(Property.CHARGES),
              ledgerCheckCounts.get(Property.CREDIT_LIMITS),
              ledgerCheckCounts.get(Property.JOBS));
    }
    getOut()
        .printf(
            "%d seeds from %d: %d failed, %d writes acknowledged, %d rounds, %d s simulated in %d"
                + " s, digest %016x%n",
            finishedCount,
            firstSeed,
            failureCount,
            writeCount,
            roundCount,
            simulatedTime.toSeconds(),
            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
            digest);
    return failureCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean recordResult(Simulation.Result result) {
    finishedCount++;
    writeCount += result.acknowledgedWriteCount();
    roundCount += result.roundCount();
    digest += result.digest();
    result
        .ledgerCheckCounts()
        .forEach(
            (property, checkCount) -> ledgerCheckCounts.merge(property, checkCount, Long::sum));
    simulatedTime = simulatedTime.plus(result.simulatedTime());
    if (result.failure() != null) {
      failureCount++;
      getOut().printf("seed %d failed: %s%n", result.seed(), result.failure());
      getOut().printf("  replay: orgledger simulate --seed %d --trace%n", result.seed());
    }
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      spec.commandLine().getErr().printf("%d seeds, %d failed%n", finishedCount, failureCount);
    }
    return failureCount < maxFailureCount;
  }

  private PrintWriter getOut() {
    return spec.commandLine().getOut();
  }
}
