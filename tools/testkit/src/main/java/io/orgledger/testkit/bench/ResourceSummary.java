package io.orgledger.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The mean use of resources by some machines and replica processes, each over some time. */
final class ResourceSummary {
  private static final List<Map.Entry<String, Group>> TICK_FIELDS =
      List.of(
          Map.entry("user", Group.MACHINE_USER),
          Map.entry("system", Group.MACHINE_SYSTEM),
          Map.entry("softirq", Group.MACHINE_INTERRUPTS),
          Map.entry("io_wait", Group.MACHINE_IO_WAIT),
          Map.entry("steal", Group.MACHINE_STEAL),
          Map.entry("idle", Group.MACHINE_IDLE));
  private static final String UPTIME = "uptime_ms";

  private final ResourceUsage usage;
  private final Map<Group, Long> machineSums = new EnumMap<>(Group.class);
  private final Map<String, Long> processSums = new TreeMap<>();
  private long machineSeconds;

  ResourceSummary(ResourceUsage usage) {
    this.usage = usage;
  }

  ResourceSummary addMachine(String machine, TimeSpan span) {
    for (Group group : MachineCpu.GROUPS) {
      long amount = usage.getSum(group, machine, span.getStartSecond(), span.getEndSecond());
      machineSums.merge(group, amount, Long::sum);
    }
    machineSeconds += span.getEndSecond() - span.getStartSecond();
    return this;
  }

  ResourceSummary addProcess(String replica, TimeSpan span) {
    usage.getTimings().sumCounters(replica, span, processSums);
    return this;
  }

  /** Adds the process of {@code replica} and its machine. */
  ResourceSummary addReplica(String replica, TimeSpan span) {
    return addProcess(replica, span).addMachine(usage.getTimings().getMachine(replica), span);
  }

  long getBusyPermille() {
    long totalTicks = machineSums.getOrDefault(Group.MACHINE_TOTAL, 0L);
    return totalTicks == 0
        ? 0
        : 1000 * machineSums.getOrDefault(Group.MACHINE_BUSY, 0L) / totalTicks;
  }

  /**
   * Adds {@code machine}, in percent of all cores, and {@code process}, as rates per second. The
   * milliseconds of a process are given in percent of one core.
   */
  void putFields(ObjectNode node) {
    long totalTicks = machineSums.getOrDefault(Group.MACHINE_TOTAL, 0L);
    if (totalTicks > 0) {
      ObjectNode machine = node.putObject("machine");
      for (var field : TICK_FIELDS) {
        long ticks = machineSums.getOrDefault(field.getValue(), 0L);
        putRounded(machine, field.getKey(), 100.0 * ticks / totalTicks);
      }
      long sentBytes = machineSums.getOrDefault(Group.MACHINE_SENT_BYTES, 0L);
      if (sentBytes > 0) {
        putRounded(machine, "sent_kb", sentBytes / 1000.0 / machineSeconds);
      }
    }
    long uptimeMillis = processSums.getOrDefault(UPTIME, 0L);
    if (uptimeMillis > 0) {
      ObjectNode process = node.putObject("process");
      processSums.forEach(
          (name, sum) -> {
            if (!name.endsWith("_ms")) {
              putRounded(process, name, 1000.0 * sum / uptimeMillis);
            } else if (!name.equals(UPTIME)) {
              putRounded(process, name.replace("_ms", "_percent"), 100.0 * sum / uptimeMillis);
            }
          });
    }
  }

  private static void putRounded(ObjectNode node, String name, double value) {
    if (value >= 100) {
      node.put(name, Math.round(value));
    } else {
      int scale = value >= 1 ? 10 : 1000;
      node.put(name, (double) Math.round(value * scale) / scale);
    }
  }
}
