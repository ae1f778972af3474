package io.orgledger.acceptance.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The organizations of one run. Their names share a prefix that no other run has. */
final class Organizations {
  private static final int ACTIVE_COUNT = 48;
  private static final int DORMANT_COUNT = 200;

  private final String prefix = Long.toString(System.currentTimeMillis(), 36);
  private final List<String> active = listNames("/active ", ACTIVE_COUNT);
  private final List<String> dormant = listNames("/休眠 ", DORMANT_COUNT);
  private final Set<String> scenarioOrgs = ConcurrentHashMap.newKeySet();
  private final Set<String> restoredOrgs = ConcurrentHashMap.newKeySet();
  private final AtomicInteger nextIndex = new AtomicInteger();

  /** These get the load. Their names are ASCII, so that any locale can pass them to a process. */
  List<String> getActive() {
    return active;
  }

  /** These are written once before the faults, so that only background recovery moves them. */
  List<String> getDormant() {
    return dormant;
  }

  /** These get one short sequence of writes, such as jobs, and no traffic afterwards. */
  Set<String> getScenarioOrgs() {
    return scenarioOrgs;
  }

  Set<String> getRestoredOrgs() {
    return restoredOrgs;
  }

  Set<String> collectAll() {
    Set<String> orgs = new HashSet<>(scenarioOrgs);
    orgs.addAll(active);
    orgs.addAll(dormant);
    return orgs;
  }

  String createScenarioOrg() {
    String org = createName();
    scenarioOrgs.add(org);
    return org;
  }

  String createName() {
    return prefix + "/new " + nextIndex.getAndIncrement();
  }

  /** Draws with a skew: the first organization gets a quarter of the requests. */
  String pickActive(Random random) {
    return active.get((int) (Math.pow(random.nextDouble(), 3) * ACTIVE_COUNT));
  }

  /**
   * The others have only clients' writes, so the checker can account for each of their versions.
   */
  boolean allowsBackgroundWrites(String activeOrg) {
    return active.indexOf(activeOrg) % 2 == 1;
  }

  private List<String> listNames(String role, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + role + index).toList();
  }
}
