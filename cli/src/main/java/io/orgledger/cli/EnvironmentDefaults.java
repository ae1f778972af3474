package io.orgledger.cli;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Supplies {@code ORGLEDGER_DATA_DIR} for {@code --data-dir}, and likewise for every flag. */
record EnvironmentDefaults(Map<String, String> environment, List<String> arguments)
    implements IDefaultValueProvider {
  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    // picocli inverts the default of a boolean flag that is present, so such a flag gets none.
    if (!(argument instanceof OptionSpec option)
        || option.usageHelp()
        || arguments.contains(option.longestName())) {
      return null;
    }
    String suffix = option.longestName().substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    String value = environment.get("ORGLEDGER_" + suffix);
    // picocli interpolates ${...} in a default, and reads $$ as $.
    return value == null || value.isEmpty() ? null : value.replace("$", "$$");
  }
}
