package io.orgledger.testkit.bench;

import static io.orgledger.testkit.bench.ReportFields.putMedianAndMax;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The CPU time of whole machines, which unlike that of processes includes the kernel's network path
 * and the time that a hypervisor took. A machine is called {@code ROLE/HOST}.
 */
final class MachineCpu {
  static final Set<Group> GROUPS = EnumSet.range(Group.MACHINE_TOTAL, Group.MACHINE_SENT_BYTES);

  /** A generator or an emulator that is busier than this adds its own queueing to the latency. */
  private static final int MAX_SUPPORT_BUSY_PERCENT = 80;

  private static final List<String> SUPPORT_ROLES = List.of("generator", "store");
  private static final int USER_INDEX = 0;
  private static final int NICE_INDEX = 1;
  private static final int SYSTEM_INDEX = 2;
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;
  private static final int IRQ_INDEX = 5;
  private static final int SOFT_IRQ_INDEX = 6;
  private static final int STEAL_INDEX = 7;

  private MachineCpu() {}

  /** Returns the cumulative ticks by group in the first line of {@code /proc/stat}. */
  static Map<Group, Long> parseTicks(String line) {
    long[] ticks =
        Stream.of(line.split(" +"))
            .skip(1)
            .limit(STEAL_INDEX + 1)
            .mapToLong(Long::parseLong)
            .toArray();
    long totalTicks = 0;
    for (long count : ticks) {
      totalTicks += count;
    }
    return Map.of(
        Group.MACHINE_TOTAL,
        totalTicks,
        Group.MACHINE_BUSY,
        totalTicks - ticks[IDLE_INDEX] - ticks[IO_WAIT_INDEX],
        Group.MACHINE_STEAL,
        ticks[STEAL_INDEX],
        Group.MACHINE_USER,
        ticks[USER_INDEX] + ticks[NICE_INDEX],
        Group.MACHINE_SYSTEM,
        ticks[SYSTEM_INDEX],
        Group.MACHINE_INTERRUPTS,
        ticks[IRQ_INDEX] + ticks[SOFT_IRQ_INDEX],
        Group.MACHINE_IO_WAIT,
        ticks[IO_WAIT_INDEX],
        Group.MACHINE_IDLE,
        ticks[IDLE_INDEX]);
  }

  static String getRole(String machine) {
    return machine.substring(0, machine.indexOf('/'));
  }

  /** Adds {@code machines} and {@code machine_roles} to a {@link Report}. */
  static void addFigures(ResourceUsage usage, MeasuredPeriod period, ObjectNode root) {
    long startSecond = period.startEpochSecond();
    long endSecond = period.getEndEpochSecond();
    Map<String, Long> busy = getPercents(usage, Group.MACHINE_BUSY, startSecond, endSecond);
    Map<String, Long> steal = getPercents(usage, Group.MACHINE_STEAL, startSecond, endSecond);
    Map<String, List<String>> machinesByRole = new TreeMap<>();
    ObjectNode machines = root.putObject("machines");
    for (String machine : busy.keySet()) {
      String role = getRole(machine);
      machinesByRole.computeIfAbsent(role, unused -> new ArrayList<>()).add(machine);
      machines
          .putObject(machine)
          .put("busy_percent", busy.get(machine))
          .put("steal_percent", steal.get(machine));
      if (SUPPORT_ROLES.contains(role)
          && busy.getOrDefault(machine, 0L) > MAX_SUPPORT_BUSY_PERCENT) {
        root.withArrayProperty("warnings")
            .add(
                "the latencies include queueing on "
                    + machine
                    + ": it was "
                    + busy.get(machine)
                    + "% busy");
      }
    }
    for (long second = startSecond; second < endSecond; second++) {
      Map<String, Long> percents = getPercents(usage, Group.MACHINE_BUSY, second, second + 1);
      for (String machine : busy.keySet()) {
        ArrayNode seconds =
            machines.withObjectProperty(machine).withArrayProperty("busy_percent_by_second");
        seconds.add(percents.get(machine));
      }
    }
    ObjectNode roles = root.putObject("machine_roles");
    machinesByRole.forEach(
        (role, names) -> {
          ObjectNode node = roles.putObject(role).put("count", names.size());
          putMedianAndMax(node, "busy_percent", names.stream().map(busy::get).toList());
          putMedianAndMax(node, "steal_percent", names.stream().map(steal::get).toList());
        });
  }

  /** Returns the share of {@code group} for each machine with a sample in those seconds. */
  private static Map<String, Long> getPercents(
      ResourceUsage usage, Group group, long startSecond, long endSecond) {
    Map<String, Long> ticks = usage.getSums(group, startSecond, endSecond);
    Map<String, Long> percents = new TreeMap<>();
    usage
        .getSums(Group.MACHINE_TOTAL, startSecond, endSecond)
        .forEach(
            (machine, totalTicks) -> {
              if (totalTicks > 0) {
                percents.put(
                    machine, Math.round(100.0 * ticks.getOrDefault(machine, 0L) / totalTicks));
              }
            });
    return percents;
  }
}
