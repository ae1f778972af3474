package io.orgledger.internal.execution;

import io.orgledger.api.Operation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The commands, or the queries, of one replica by name and version. */
final class OperationTable<V extends StateReader> {
  private final Map<String, List<MonitoredOperation<V>>> versionsByName = new HashMap<>();
  private final Scheduler scheduler;
  private final Metrics metrics;
  private final long slowNanos;

  OperationTable(Scheduler scheduler, Metrics metrics, long slowNanos) {
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.slowNanos = slowNanos;
  }

  <I, R> void add(Operation<I, R> operation, BiFunction<V, I, R> body) {
    versionsByName
        .computeIfAbsent(operation.getName(), unused -> new ArrayList<>())
        .add(new MonitoredOperation<>(operation, body, scheduler, metrics, slowNanos));
  }

  @Nullable MonitoredOperation<V> find(String name, int version) {
    List<MonitoredOperation<V>> versions = versionsByName.getOrDefault(name, List.of());
    for (int index = 0; index < versions.size(); index++) {
      if (versions.get(index).getVersion() == version) {
        return versions.get(index);
      }
    }
    return null;
  }

  static String describeUnsupported(String name, int version) {
    return "the key's holder has not registered " + name + " version " + version;
  }
}
