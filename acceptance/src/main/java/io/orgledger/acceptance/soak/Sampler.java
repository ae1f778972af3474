package io.orgledger.acceptance.soak;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** Draws the sizes and organizations of one burst, and describes them for the log. */
final class Sampler {
  private static final int AGED_ORG_COUNT = 20;
  private static final int HEAVY_ORG_COUNT = 40;

  private static final int MAX_CONCURRENCY = 300;

  private final Random random;
  private final int coldOrgCount;
  private final List<String> sizes = new CopyOnWriteArrayList<>();

  Sampler(long seed, int coldOrgCount) {
    random = new Random(seed);
    this.coldOrgCount = coldOrgCount;
  }

  Random getRandom() {
    return random;
  }

  /** Returns {@code limit} one time in four, and otherwise a log-uniform size from 1 on. */
  int drawSize(String name, int limit) {
    int size = random.nextInt(4) == 0 ? limit : (int) Math.pow(limit, random.nextDouble());
    sizes.add(name + "=" + size);
    return size;
  }

  int drawConcurrency() {
    return drawSize("concurrency", MAX_CONCURRENCY);
  }

  /** Returns one of many organizations, which are rarely in memory. */
  String drawColdOrg() {
    return "cold-" + random.nextInt(coldOrgCount);
  }

  /** Returns an organization whose usage and event ids span the whole deduplication window. */
  String drawAgedOrg() {
    return "aged-" + random.nextInt(AGED_ORG_COUNT);
  }

  /** Returns an organization that collects large values and invoices. */
  String drawHeavyOrg() {
    return "heavy-" + random.nextInt(HEAVY_ORG_COUNT);
  }

  String drawAnyOrg() {
    return List.of(drawColdOrg(), drawAgedOrg(), drawHeavyOrg()).get(random.nextInt(3));
  }

  String drawId() {
    return Long.toHexString(random.nextLong());
  }

  String describeSizes() {
    return String.join(" ", sizes);
  }
}
