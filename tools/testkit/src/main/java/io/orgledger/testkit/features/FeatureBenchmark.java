package io.orgledger.testkit.features;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreWriter;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.Ledger;
import io.orgledger.testkit.bench.Deployment;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Times one call at a time. Each sample imports an organization and calls it twice: cold, with the
 * takeover and the page loads, and then warm.
 */
public record FeatureBenchmark(Deployment deployment, int sampleCount, PrintWriter out) {
  private static final int[] SIZE_FACTORS = {1, 10};
  private static final String ROW_FORMAT = "%-16s%10s%11s%13s%13s%13s%13s%n";

  /** Prints a row for each feature, size and interface. Throws if a call fails or is wrong. */
  public void run(List<Feature> features) throws IOException, InterruptedException {
    out.printf(
        ROW_FORMAT,
        "feature",
        "size",
        "interface",
        "cold_p50_ms",
        "cold_max_ms",
        "warm_p50_ms",
        "warm_max_ms");
    try (OrgledgerClient client = deployment.createClient();
        Replica embedded =
            Replica.newBuilder()
                .setName("embedded")
                .setSingleHost(true)
                .setStore(deployment.getStore().location())
                .addApplication(Ledger.newApplication())
                .build();
        StoreWriter writer =
            StoreWriter.open(deployment.getStore().location(), StoreAccessSettings.DEFAULT)) {
      embedded.start();
      var httpCalls = new HttpCalls(deployment.getReplicaUrls().get(0));
      for (Feature feature : features) {
        for (int factor : SIZE_FACTORS) {
          int size = feature.getBaseSize() * factor;
          measureRow(
              writer, feature, size, "library", new JavaCalls(embedded::submit, embedded::query));
          measureRow(writer, feature, size, "client", new JavaCalls(client::submit, client::query));
          measureRow(writer, feature, size, "http", httpCalls);
        }
      }
    }
  }

  private void measureRow(
      StoreWriter writer, Feature feature, int size, String interfaceName, LedgerCalls calls)
      throws IOException, InterruptedException {
    List<String> orgs = importOrgs(writer, feature, size, sampleCount + 1);
    // An unmeasured call loads the classes.
    measureCall(feature, size, calls, orgs.get(sampleCount));
    long[] coldMillis = new long[sampleCount];
    long[] warmMillis = new long[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      coldMillis[index] = measureCall(feature, size, calls, orgs.get(index));
      warmMillis[index] = measureCall(feature, size, calls, orgs.get(index));
    }
    Arrays.sort(coldMillis);
    Arrays.sort(warmMillis);
    out.printf(
        ROW_FORMAT,
        feature.name().toLowerCase(Locale.ROOT),
        size,
        interfaceName,
        coldMillis[sampleCount / 2],
        coldMillis[sampleCount - 1],
        warmMillis[sampleCount / 2],
        warmMillis[sampleCount - 1]);
    out.flush();
  }

  private static List<String> importOrgs(
      StoreWriter writer, Feature feature, int size, int orgCount) {
    List<String> orgs = new ArrayList<>();
    List<CompletableFuture<?>> imports = new ArrayList<>();
    for (int index = 0; index < orgCount; index++) {
      String org = "feature-" + UUID.randomUUID();
      orgs.add(org);
      imports.add(writer.importKey(org, transaction -> feature.createState(transaction, size)));
    }
    imports.forEach(CompletableFuture::join);
    return orgs;
  }

  private static long measureCall(Feature feature, int size, LedgerCalls calls, String org)
      throws IOException, InterruptedException {
    Feature.Call call = feature.createCall(size);
    long startNanos = System.nanoTime();
    if (!call.execute(calls, org)) {
      throw new IllegalStateException(
          feature + " of org=" + org + " had a wrong answer for size=" + size);
    }
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
