package io.orgledger.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The rolling upgrade from release 0.2.0. */
@EnabledIfSystemProperty(
    named = "previous.distribution",
    matches = ".+",
    disabledReason = "needs -Dprevious.distribution=DIRECTORY, the distribution of commit 04821e5a")
class Level2RollingUpgradeTest extends RollingUpgradeTest {
  Level2RollingUpgradeTest(@TempDir Path directory) throws Exception {
    super(directory, "previous", 2);
  }
}
