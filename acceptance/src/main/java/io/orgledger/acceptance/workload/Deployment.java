package io.orgledger.acceptance.workload;

import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * The system under test.
 *
 * @param apiToken empty if the replicas require none
 * @param launcher the path of the {@code orgledger} command
 * @param storeFlags the command's {@code --store} and {@code --endpoint} flags
 * @param environment the variables to add to the command's environment
 */
public record Deployment(
    List<URI> replicas,
    String apiToken,
    String launcher,
    List<String> storeFlags,
    Map<String, String> environment) {}
