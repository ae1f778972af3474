package io.orgledger.acceptance.workload;

import java.util.List;
import java.util.Map;

/** Prepares processes of the {@code orgledger} command. */
public final class Launcher {
  private Launcher() {}

  /** The process inherits no {@code ORGLEDGER_*} flag, and never asks for instance metadata. */
  public static ProcessBuilder newProcess(List<String> command, Map<String, String> environment) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("ORGLEDGER_") && !name.equals("ORGLEDGER_NO_BUILD"));
    builder.environment().putAll(environment);
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    return builder;
  }
}
