package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent.Kind;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one machine of a fleet observed, as lines of a Unix time in seconds and one of:
 *
 * <pre>
 * cpu ROLE/HOST FIRST_LINE_OF_PROC_STAT
 * sent ROLE/HOST BYTE_COUNT
 * start|ready|term|kill|stop|cont|exit REPLICA_NAME
 * fault NAME
 * move KEY_INDEX SOURCE_NAME TARGET_NAME
 * verified KEY_COUNT WRONG_KEY_COUNT UNCERTAIN_KEY_COUNT
 * warning|problem TEXT
 * </pre>
 *
 * <p>The lines of a replica's {@code --timing-log} are accepted too.
 */
public final class MachineLog {
  private static final int NANO_DIGITS = 9;
  private static final int MILLI_DIGITS = 3;

  private final RunResult run;
  private final Map<List<Object>, Long> previousTicks = new HashMap<>();
  private Verification verification = new Verification(0, 0, 0, List.of());

  /** Of the file that is being read. */
  private @Nullable String machineName;

  private MachineLog(RunResult run) {
    this.run = run;
  }

  public static String formatMove(KeyMove move) {
    BigDecimal seconds = BigDecimal.valueOf(move.nanos() / 1_000_000, MILLI_DIGITS);
    return seconds + " move " + move.keyIndex() + " " + move.source() + " " + move.target();
  }

  /**
   * Adds the logs to {@code run}, with a fault for the deploy and for each kill or pause.
   *
   * @return the sum of the machines' verifications, or null unless they cover all keys of the run
   */
  public static @Nullable Verification readFiles(List<Path> files, RunResult run)
      throws IOException {
    if (files.isEmpty()) {
      return null;
    }
    var log = new MachineLog(run);
    for (Path file : files) {
      log.addFile(file);
    }
    log.addFaults();
    long keyCount =
        run.expectedTotals().stream().mapToLong(totals -> totals.keys().getPartitionSize()).sum();
    return log.verification.keys() == keyCount ? log.verification : null;
  }

  /** Adds the timing log of local replicas to {@code run}. Those of older builds write none. */
  public static void readTimingLog(Path file, RunResult run) throws IOException {
    if (Files.exists(file)) {
      new MachineLog(run).addFile(file);
    }
  }

  private void addFile(Path file) throws IOException {
    machineName = null;
    int firstEventIndex = run.timeline().events().size();
    for (String line : Files.readAllLines(file)) {
      try {
        addLine(line);
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new IOException(file + " is not a machine log: it has the line '" + line + "'", e);
      }
    }
    List<ReplicaEvent> events = run.timeline().events();
    for (ReplicaEvent event : events.subList(firstEventIndex, events.size())) {
      if (machineName != null) {
        run.usage().getTimings().setMachine(event.name(), machineName);
      }
    }
  }

  private void addLine(String line) {
    String[] fields = line.split(" ", 3);
    long nanos = new BigDecimal(fields[0]).movePointRight(NANO_DIGITS).longValue();
    String[] arguments = fields[2].split(" ", fields[1].equals("cpu") ? 2 : -1);
    switch (fields[1]) {
      case "cpu" -> addSample(nanos, arguments[0], MachineCpu.parseTicks(arguments[1]));
      case "sent" ->
          addSample(
              nanos, arguments[0], Map.of(Group.MACHINE_SENT_BYTES, Long.parseLong(arguments[1])));
      case "stages" -> run.usage().getTimings().setStageNames(List.of(arguments));
      case "write" -> run.usage().getTimings().addWrite(nanos, arguments);
      case "process" -> run.usage().getTimings().addCounters(getSampledSecond(nanos), arguments);
      case "move" ->
          run.timeline()
              .moves()
              .add(new KeyMove(nanos, Integer.parseInt(arguments[0]), arguments[1], arguments[2]));
      case "fault" -> run.timeline().faults().add(new Fault(arguments[0], nanos, nanos));
      case "verified" -> addVerification(arguments);
      case "warning" -> run.usage().addWarning(fields[2]);
      case "problem" -> run.crashes().add(fields[2]);
      default -> {
        Kind kind = Kind.valueOf(fields[1].toUpperCase(Locale.ROOT));
        run.timeline().events().add(new ReplicaEvent(nanos, kind, arguments[0]));
      }
    }
  }

  /** A sample is taken just after a whole second, and covers the second before. */
  private static long getSampledSecond(long nanos) {
    return (nanos - NANOS_PER_SECOND / 2) / NANOS_PER_SECOND;
  }

  private void addSample(long nanos, String machine, Map<Group, Long> counters) {
    machineName = machine;
    long second = getSampledSecond(nanos);
    counters.forEach(
        (group, ticks) -> {
          Long previous = previousTicks.put(List.of(machine, group), ticks);
          if (previous != null) {
            run.usage().addAmount(group, machine, second, ticks - previous);
          }
        });
  }

  private void addVerification(String[] counts) {
    long wrongKeyCount = verification.wrongKeys() + Long.parseLong(counts[1]);
    verification =
        new Verification(
            verification.keys() + Long.parseLong(counts[0]),
            wrongKeyCount,
            verification.uncertainKeys() + Long.parseLong(counts[2]),
            wrongKeyCount == 0
                ? List.of()
                : List.of(wrongKeyCount + " totals in the store are wrong"));
  }

  private void addFaults() {
    List<ReplicaEvent> events =
        run.timeline().events().stream()
            .filter(event -> run.period().containsSecond(event.nanos() / NANOS_PER_SECOND))
            .sorted(Comparator.comparingLong(ReplicaEvent::nanos))
            .toList();
    List<Fault> faults = run.timeline().faults();
    LongSummaryStatistics deployNanos = new LongSummaryStatistics();
    long previousNanos = 0;
    for (ReplicaEvent event : events) {
      switch (event.kind()) {
        case START, READY, TERM -> deployNanos.accept(event.nanos());
        case KILL, STOP -> {
          // Signals to several machines at once are one fault.
          if (event.nanos() - previousNanos > NANOS_PER_SECOND) {
            String name = event.kind() == Kind.KILL ? "kill" : "pause";
            faults.add(new Fault(name, event.nanos(), event.nanos()));
          }
          previousNanos = event.nanos();
        }
        case CONT, EXIT -> {}
      }
    }
    if (deployNanos.getCount() > 0) {
      faults.add(new Fault("deploy", deployNanos.getMin(), deployNanos.getMax()));
    }
  }
}
