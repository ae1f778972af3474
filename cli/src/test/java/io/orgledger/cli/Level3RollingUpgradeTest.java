package io.orgledger.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The rolling upgrade from release 0.3.0. */
@EnabledIfSystemProperty(
    named = "format3.distribution",
    matches = ".+",
    disabledReason = "needs -Dformat3.distribution=DIRECTORY, the distribution of commit 9454e765")
class Level3RollingUpgradeTest extends RollingUpgradeTest {
  Level3RollingUpgradeTest(@TempDir Path directory) throws Exception {
    super(directory, "format3", 3);
  }
}
