package io.orgledger.server.endpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.StoreReader;
import io.orgledger.server.endpoint.FleetScan.OrgItems;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetScanTest {
  private final Random random = new Random(1);
  private final NavigableSet<String> orgs = new TreeSet<>();
  private final List<Runnable> tasks = new ArrayList<>();

  // With 4,194 bytes, a page ends exactly at the end of a list of 1,000 names.
  @ParameterizedTest
  @ValueSource(ints = {3_000, 4_194, 100_000})
  void listsEachOrganizationOnceWhileOthersAreCreated(int itemBytes) {
    createOrgs(5_000);
    List<String> initialOrgs = List.copyOf(orgs);
    List<String> listedOrgs = new ArrayList<>();

    String cursor = null;
    do {
      FleetScan.Result page = scanPage(cursor, new byte[itemBytes]);
      assertThat(page.orgs().size() * itemBytes).isLessThanOrEqualTo(FleetScan.MAX_PAGE_BYTES);
      page.orgs().forEach(org -> listedOrgs.add(org.name()));
      cursor = page.nextCursor();
    } while (cursor != null);

    listedOrgs.retainAll(new TreeSet<>(initialOrgs));
    assertThat(listedOrgs).isEqualTo(initialOrgs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 500})
  void listsEachOrganizationOnceWhenStallsEndPages(int stalledOrgInterval) {
    createOrgs(3_000);
    List<String> initialOrgs = List.copyOf(orgs);
    List<String> listedOrgs = new ArrayList<>();
    Predicate<String> isStalled = org -> org.hashCode() % stalledOrgInterval == 0;

    String cursor = null;
    do {
      FleetScan<byte[]> scan =
          createScan(
              org ->
                  isStalled.test(org) ? new CompletableFuture<>() : completedFuture(new byte[1]));
      CompletableFuture<FleetScan.Result> page = scan.start(cursor, 20_000);
      while (!page.isDone()) {
        if (tasks.isEmpty()) {
          scan.endStalledPage();
        }
        tasks.remove(random.nextInt(tasks.size())).run();
      }
      assertThat(page.join().orgs())
          .allMatch(org -> org.isComplete() != isStalled.test(org.name()))
          .filteredOn(org -> !org.isComplete())
          .hasSizeLessThanOrEqualTo(128);
      page.join().orgs().forEach(org -> listedOrgs.add(org.name()));
      cursor = page.join().nextCursor();
    } while (cursor != null);

    listedOrgs.retainAll(new TreeSet<>(initialOrgs));
    assertThat(listedOrgs).isEqualTo(initialOrgs);
  }

  private FleetScan<byte[]> createScan(Function<String, CompletableFuture<byte[]>> reader) {
    var store =
        (StoreReader)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StoreReader.class},
                (proxy, method, arguments) -> listKeys((String) arguments[1], (int) arguments[2]));
    return new FleetScan<>(
        store,
        KeyPartition.ALL,
        reader,
        (org, items) -> new OrgItems(org, items == null ? new byte[0] : items, items != null),
        tasks::add,
        () -> 128);
  }

  /** Completes the lists and reads in a random order. */
  private FleetScan.Result scanPage(String cursor, byte[] items) {
    CompletableFuture<FleetScan.Result> page =
        createScan(org -> completedFuture(items)).start(cursor, 20_000);
    while (!page.isDone()) {
      assertThat((tasks.size() - 2) * items.length).isLessThan(FleetScan.MAX_PAGE_BYTES);
      tasks.remove(random.nextInt(tasks.size())).run();
    }
    return page.join();
  }

  private CompletableFuture<KeyPage> listKeys(String cursor, int limit) {
    createOrgs(5);
    List<String> keys =
        orgs.tailSet(cursor == null ? "" : cursor, false).stream().limit(limit).toList();
    return completedFuture(new KeyPage(keys, keys.size() < limit ? null : keys.get(limit - 1)));
  }

  private void createOrgs(int count) {
    random.longs(count).forEach(name -> orgs.add(Long.toHexString(name)));
  }
}
