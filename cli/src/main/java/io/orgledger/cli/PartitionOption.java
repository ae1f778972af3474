package io.orgledger.cli;

import io.orgledger.api.KeyPartition;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The flag that divides a scan of all organizations among processes, for use as a {@code @Mixin}.
 */
final class PartitionOption {
  @Option(
      names = "--partition",
      defaultValue = "1/1",
      paramLabel = "I/N",
      description =
          "Only partition I of the organizations. N is at most 256, best a power of two; 0/N is N/N.")
  String text;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  KeyPartition getPartition() {
    return Flags.parseValue(spec, () -> KeyPartition.parse(text));
  }
}
