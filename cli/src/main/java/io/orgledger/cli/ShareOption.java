package io.orgledger.cli;

import io.orgledger.api.KeyPartition;
import io.orgledger.internal.standby.ReplicationSettings;
import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flag that divides a standby's work among processes, for use as a {@code @Mixin}. */
final class ShareOption {
  @Option(
      names = "--partition",
      defaultValue = "1/1",
      paramLabel = "I/N",
      description =
          "Only partition I of the organizations; all N must run. N is at most 16; 0/N is N/N.")
  String text;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  ReplicationSettings createSettings(Duration applyInterval) {
    return Flags.parseValue(
        spec,
        () -> {
          KeyPartition partition = KeyPartition.parse(text);
          return ReplicationSettings.ofShare(
              partition.number(),
              partition.count(),
              applyInterval.toNanos(),
              Runtime.getRuntime().maxMemory());
        });
  }
}
