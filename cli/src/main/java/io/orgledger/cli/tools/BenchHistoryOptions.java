package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.KeyHistory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags for what earlier traffic has left on a benchmark's keys, for use as a mixin. */
final class BenchHistoryOptions {
  private static final int MAX_REQUEST_ID_COUNT = 1_000_000;
  static final int MAX_METER_COUNT = 400;
  private static final int MAX_UNBILLED_DAYS = 35;

  @Option(
      names = "--request-ids",
      defaultValue = "6480",
      paramLabel = "N",
      description =
          "Request ids of the last day on each key. Default: ${DEFAULT-VALUE}, as from 375 writes/s"
              + " to 5,000 keys.")
  int requestIdCount;

  @Option(
      names = "--meters",
      defaultValue = "0",
      paramLabel = "N",
      description = "Meters with unbilled usage on each key. The load then writes to them.")
  int meterCount;

  @Option(
      names = "--unbilled-days",
      defaultValue = "30",
      paramLabel = "N",
      description = "The usage that each of --meters has. Default: ${DEFAULT-VALUE}.")
  int unbilledDays;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  KeyHistory getHistory() {
    Flags.checkRange(spec, "--request-ids", 0, MAX_REQUEST_ID_COUNT);
    Flags.checkRange(spec, "--meters", 0, MAX_METER_COUNT);
    Flags.checkRange(spec, "--unbilled-days", 0, MAX_UNBILLED_DAYS);
    return new KeyHistory(requestIdCount, meterCount, meterCount == 0 ? 0 : unbilledDays);
  }
}
