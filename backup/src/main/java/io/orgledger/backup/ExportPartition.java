package io.orgledger.backup;

import io.orgledger.api.KeyPartition;
import io.orgledger.internal.base.HashRange;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.value.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the manifest of a partitioned export says about the set of files that it belongs to.
 *
 * @param exportId the operator's name for that set, or null
 */
record ExportPartition(KeyPartition partition, String clusterId, @Nullable String exportId) {
  private static final String MEMBER = "partition";

  /** Returns null for the manifest of an export of all organizations. */
  static @Nullable ExportPartition parseMembers(JsonFields manifest) {
    if (!manifest.has(MEMBER)) {
      return null;
    }
    KeyPartition partition;
    try {
      partition = KeyPartition.parse(manifest.getText(MEMBER));
    } catch (IllegalArgumentException e) {
      throw manifest.newChoiceError(MEMBER, "I/N");
    }
    return new ExportPartition(
        partition,
        manifest.getText("cluster_id"),
        manifest.has("export_id") ? manifest.getText("export_id") : null);
  }

  void putMembers(JsonWriter manifest) {
    manifest.putText(MEMBER, partition.toString()).putText("cluster_id", clusterId);
    if (exportId != null) {
      manifest.putText("export_id", exportId);
    }
  }

  /**
   * Returns why {@code partitions} do not have each organization of {@code required} exactly once,
   * from one export of each of their clusters.
   */
  static List<String> listProblems(List<ExportPartition> partitions, KeyPartition required) {
    Map<String, List<ExportPartition>> partitionsByCluster =
        partitions.stream()
            .collect(
                Collectors.groupingBy(
                    ExportPartition::clusterId, TreeMap::new, Collectors.toList()));
    List<String> problems = new ArrayList<>();
    partitionsByCluster.values().forEach(group -> addProblems(group, required, problems));
    return problems;
  }

  /** Returns whether nothing shows that the partitions of a cluster are from one export. */
  static boolean lacksExportId(List<ExportPartition> partitions) {
    List<String> clusterIds =
        partitions.stream()
            .filter(partition -> partition.exportId == null)
            .map(ExportPartition::clusterId)
            .toList();
    return Set.copyOf(clusterIds).size() < clusterIds.size();
  }

  private static void addProblems(
      List<ExportPartition> group, KeyPartition required, List<String> problems) {
    ExportPartition first = group.get(0);
    int count = first.partition.count();
    boolean[] isPresent = new boolean[count + 1];
    for (ExportPartition other : group) {
      if (other.partition.count() != count || !Objects.equals(other.exportId, first.exportId)) {
        problems.add(first.describe() + " and " + other.describe() + " are from different exports");
      } else if (isPresent[other.partition.number()]) {
        problems.add(other.describe() + " is given twice");
      } else {
        isPresent[other.partition.number()] = true;
      }
    }
    HashRange requiredRange = HashRange.ofPartition(required.number(), required.count());
    List<String> missing = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      if (!isPresent[number] && HashRange.ofPartition(number, count).overlapsRange(requiredRange)) {
        missing.add(number + "/" + count);
      }
    }
    if (!missing.isEmpty()) {
      problems.add(
          "the export of cluster %s lacks partition %s"
              .formatted(first.clusterId, String.join(", ", missing)));
    }
  }

  String describe() {
    return "partition "
        + partition
        + (exportId == null ? "" : " of export " + InvalidInputException.quoteText(exportId));
  }
}
