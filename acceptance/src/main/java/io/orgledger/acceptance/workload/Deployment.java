package io.orgledger.acceptance.workload;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The system under test.
 *
 * @param apiToken empty if the replicas require none
 * @param launcher the path of the {@code orgledger} command
 * @param store the value of the command's {@code --store}
 * @param endpoint the value of its {@code --endpoint}, or empty
 * @param environment the variables to add to the command's environment
 */
public record Deployment(
    List<URI> replicas,
    String apiToken,
    String adminToken,
    String launcher,
    String store,
    String endpoint,
    Map<String, String> environment) {
  List<String> listStoreFlags() {
    List<String> flags = new ArrayList<>(List.of("--store=" + store));
    if (!endpoint.isEmpty()) {
      flags.add("--endpoint=" + endpoint);
    }
    return flags;
  }

  /** Returns the value that the command sees. */
  String requireVariable(String name) {
    String value = environment.getOrDefault(name, System.getenv(name));
    if (value == null) {
      throw new IllegalStateException("the environment variable " + name + " must be set");
    }
    return value;
  }
}
