package io.orgledger.cli.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.AdminJson;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.testkit.bench.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The flags that limit the emulators during a benchmark's load, for use as a {@code @Mixin}. */
final class StoreLimitOptions {
  @Option(
      names = "--s3-limits",
      description =
          "Give each emulator the request rates of one S3 partition, stragglers, a 5 s idle"
              + " timeout and, unless --store is given, TLS.")
  boolean s3LimitsEnabled;

  @Option(
      names = "--store-limits",
      converter = LimitsConverter.class,
      paramLabel = "JSON",
      description = "Other limits for each emulator, such as {\"writes_per_second\":20}.")
  @Nullable ServiceLimits customLimits;

  @Option(
      names = "--store-fault",
      converter = FaultConverter.class,
      paramLabel = "JSON",
      description = "A fault rule for each emulator. Repeatable.")
  List<FaultRule> faults = new ArrayList<>();

  static final class LimitsConverter implements ITypeConverter<ServiceLimits> {
    @Override
    public ServiceLimits convert(String json) throws IOException {
      return AdminJson.decode(json.getBytes(UTF_8), ServiceLimits.class);
    }
  }

  static final class FaultConverter implements ITypeConverter<FaultRule> {
    @Override
    public FaultRule convert(String json) throws IOException {
      return AdminJson.decode(json.getBytes(UTF_8), FaultRule.class);
    }
  }

  void applyLimits(Deployment deployment) throws IOException {
    for (AdminClient emulator : deployment.getEmulators()) {
      if (hasLimits()) {
        emulator.setLimits(customLimits != null ? customLimits : ServiceLimits.S3);
      }
      for (FaultRule fault : faults) {
        emulator.addFault(fault);
      }
    }
  }

  void removeLimits(Deployment deployment) throws IOException {
    for (AdminClient emulator : deployment.getEmulators()) {
      if (hasLimits()) {
        emulator.setLimits(ServiceLimits.NONE);
      }
      if (!faults.isEmpty()) {
        emulator.clearFaults();
      }
    }
  }

  private boolean hasLimits() {
    return s3LimitsEnabled || customLimits != null;
  }
}
