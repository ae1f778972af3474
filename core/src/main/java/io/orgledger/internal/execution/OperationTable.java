package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Command;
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
  private final InvocationInterceptor interceptor;
  private final Metrics metrics;
  private final long slowNanos;

  OperationTable(
      Scheduler scheduler, InvocationInterceptor interceptor, Metrics metrics, long slowNanos) {
    this.interceptor = interceptor;
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.slowNanos = slowNanos;
  }

  <I, R> void add(Operation<I, R> operation, BiFunction<V, I, R> body) {
    getVersions(operation.getName())
        .add(new MonitoredOperation<>(operation, body, scheduler, interceptor, metrics, slowNanos));
  }

  /** Lets an added command serve its aliases, unless an operation added earlier has that name. */
  void addAliases(Command<?, ?> command) {
    MonitoredOperation<V> target = requireNonNull(find(command.getName(), command.getVersion()));
    command.getAliases().forEach(alias -> getVersions(alias).add(target));
  }

  private List<MonitoredOperation<V>> getVersions(String name) {
    return versionsByName.computeIfAbsent(name, unused -> new ArrayList<>());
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
