package io.orgledger.testkit.simulation.deploy;

import io.orgledger.testkit.simulation.RequestCause;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Formats the figures of a phase as text. */
public final class PhaseReport {
  /** The target for the p99 of handoffs. */
  private static final Duration SLOW_WRITE = Duration.ofMillis(300);

  private static final int MAX_PROFILE_SECONDS = 20;

  private static final double MIN_PRINTED_DOLLARS = 0.0005;

  private final StringBuilder text = new StringBuilder();

  private PhaseReport() {}

  public static String formatPhase(Phase phase) {
    PhaseReport report = new PhaseReport();
    report.appendPhase(phase);
    return report.text.toString();
  }

  private void appendPhase(Phase phase) {
    PhaseStatistics writes = phase.writes();
    text.append(
        String.format(
            Locale.ROOT,
            "%s, %.1f s: %d failed writes, %d over 300 ms, %d over 1 s; %d key moves, %d seals, %d peer messages, %d PUT, %d GET, %d LIST, at most %d store requests/s%n",
            phase.name(),
            phase.duration().toMillis() / 1e3,
            writes.getFailedWriteCount(),
            writes.getAllWrites().countAbove(SLOW_WRITE),
            writes.getAllWrites().countAbove(Duration.ofSeconds(1)),
            phase.moveCount(),
            phase.sealCount(),
            phase.peerMessageCount(),
            phase.putCount(),
            phase.getCount(),
            phase.listCount(),
            phase.peakStoreRequestsPerSecond()));
    appendCosts(phase.dollarsPerMillionWrites());
    appendLine("at the end", phase.endState().toString());
    appendLatencies("all", writes.getAllWrites());
    appendLatencies("first second, failed keys", writes.getFaultWrites());
    appendLatencies("first second, other keys", writes.getOtherKeyWrites());
    Deploy deploy = phase.deploy();
    if (deploy == null) {
      appendProfile("all", phase.busyProfile());
      return;
    }
    appendHandoffs("handoff", writes.getHandoffWrites(), writes::getHandoffWrites);
    appendHandoffs("bracketed", writes.getBracketedWrites(), writes::getBracketedWrites);
    appendSeconds("SIGTERM to exit", deploy.getExitSeconds());
    appendSeconds("ready to 95% of the keys", deploy.getJoinSeconds());
    appendProfile("drain", deploy.getDrainProfile());
    appendProfile("join", deploy.getJoinProfile());
  }

  private void appendCosts(Map<RequestCause, Double> costs) {
    double total = costs.values().stream().mapToDouble(Double::doubleValue).sum();
    StringJoiner parts = new StringJoiner(", ", String.format(Locale.ROOT, "%.3f: ", total), "");
    costs.forEach(
        (cause, dollars) -> {
          if (dollars >= MIN_PRINTED_DOLLARS) {
            parts.add(String.format(Locale.ROOT, "%s %.3f", cause, dollars));
          }
        });
    appendLine("$ per million writes", parts.toString());
  }

  private void appendHandoffs(String name, Latencies all, Function<MoveCause, Latencies> byCause) {
    appendLatencies(name, all);
    for (MoveCause cause : MoveCause.values()) {
      appendLatencies(name + ", " + cause.name().toLowerCase(Locale.ROOT), byCause.apply(cause));
    }
  }

  private void appendLatencies(String name, Latencies latencies) {
    if (latencies.getCount() > 0) {
      appendLine(name, latencies.toString());
    }
  }

  private void appendSeconds(String name, Samples seconds) {
    appendLine(
        name,
        String.format(
            Locale.ROOT, "median %.1f s, max %.1f s", seconds.getMedian(), seconds.getMax()));
  }

  private void appendProfile(String name, BusyProfile profile) {
    List<Samples> seconds = profile.getFractionsBySecond();
    appendPercentages("% busy, " + name + ", median", seconds, Samples::getMedian);
    appendPercentages("% busy, " + name + ", max", seconds, Samples::getMax);
  }

  private void appendPercentages(
      String name, List<Samples> seconds, ToDoubleFunction<Samples> statistic) {
    StringBuilder values = new StringBuilder();
    for (Samples second : seconds.subList(0, Math.min(seconds.size(), MAX_PROFILE_SECONDS))) {
      values.append(String.format(Locale.ROOT, "%4.0f", 100 * statistic.applyAsDouble(second)));
    }
    appendLine(name, values.toString());
  }

  private void appendLine(String name, String value) {
    text.append(String.format(Locale.ROOT, "  %-26s %s%n", name, value));
  }
}
