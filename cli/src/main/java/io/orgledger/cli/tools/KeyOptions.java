package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.KeySizes;
import io.orgledger.testkit.load.KeySpace;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags that select a benchmark's keys, for use as a {@code @Mixin}. */
public final class KeyOptions {
  private static final int MAX_KEY_COUNT = 100_000_000;
  private static final int MAX_SIZE_SCALE = 10;

  @Option(
      names = "--keys",
      defaultValue = "3000",
      paramLabel = "N",
      description = "Keys, named org-0 and up. Default: ${DEFAULT-VALUE}.")
  public int keyCount;

  @Option(
      names = "--key-sizes",
      defaultValue = "mixed",
      paramLabel = "NAME",
      description =
          "mixed (50 KB to 20 MB, mean 196 KB) or extremes (50 KB and 20 MB alternately)."
              + " Default: ${DEFAULT-VALUE}.")
  KeySizes.Distribution sizeDistribution;

  @Option(
      names = "--key-size-scale",
      defaultValue = "1",
      paramLabel = "FACTOR",
      description = "Multiplies the key sizes. Default: ${DEFAULT-VALUE}.")
  double sizeScale;

  @Option(
      names = "--partition",
      defaultValue = "0/1",
      paramLabel = "INDEX/COUNT",
      description = "This process's share of the keys, with several. Default: ${DEFAULT-VALUE}.")
  String partition;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  KeySpace getKeySpace() {
    Flags.checkRange(spec, "--keys", 1, MAX_KEY_COUNT);
    Flags.checkUsage(
        spec,
        partition.matches("\\d{1,6}/\\d{1,6}"),
        "--partition must be INDEX/COUNT, such as 0/4, got " + partition);
    String[] parts = partition.split("/");
    return Flags.parseValue(
        spec, () -> new KeySpace(keyCount, Integer.parseInt(parts[0]), Integer.parseInt(parts[1])));
  }

  KeySizes getSizes() {
    Flags.checkRange(spec, "--key-size-scale", 0, MAX_SIZE_SCALE);
    return new KeySizes(sizeDistribution, sizeScale);
  }
}
