package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.orgledger.api.Empty;
import io.orgledger.api.Erasure;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.ledger.Organizations;
import io.orgledger.testkit.simulation.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An organization that sends transfers and is erased. Each of its entries has a marker. */
final class ErasedSender {
  static final String RECEIVER_ORG = "receiver";

  private static final String ORG = "erased";

  private static final Pattern MARKER = Pattern.compile("marker-([0-9]+)-end");

  private final CreditModel credit;
  private int requestCount;
  private int lastErasureNumber;

  ErasedSender(CreditModel credit) {
    this.credit = credit;
  }

  /** Also follows a loss, which may have dropped the last erasure, or the writes after it. */
  void setUpSender(SimulatedRegion region) {
    if (lastErasureNumber != 0) {
      sendErasure(region);
    }
    credit.resetBalance(region, ORG, "credit-" + ++requestCount);
    credit.resetBalance(region, RECEIVER_ORG, "credit-" + ++requestCount);
  }

  void sendWrites(SimulatedRegion region) {
    String marker = "marker-" + ++requestCount + "-end";
    region.saveWrite(Accounts.createPut(ORG, marker, marker, "0"));
    credit.sendTransfer(
        region, new CreditModel.Order("transfer-" + requestCount, ORG, RECEIVER_ORG, 1));
  }

  void eraseSender(SimulatedRegion region) {
    sendWrites(region);
    check(findMarkers(listStores(region)).contains(requestCount), "the search finds no marker");
    // An erasure drops pending messages.
    credit.checkBalances(region);
    lastErasureNumber = ++requestCount;
    sendErasure(region);
    credit.resetBalance(region, ORG, "credit-" + ++requestCount);
  }

  private void sendErasure(SimulatedRegion region) {
    region.saveWrite(
        Write.of(
            ORG, RequestId.of("erase-" + lastErasureNumber), Organizations.ERASE, Empty.INSTANCE));
  }

  /** Waits for the last erasure, and searches all buckets for the markers before it. */
  void checkErasure(SimulatedRegion region, @Nullable RegionStandby standby) {
    region.waitUntil(
        () -> {
          Erasure erasure = region.runQuery(ORG, Organizations.GET_ERASURE, Empty.INSTANCE).value();
          return erasure == null ? lastErasureNumber == 0 : erasure.isComplete();
        },
        () -> "the erasure");
    List<SimulatedStore> stores = listStores(region);
    if (standby != null) {
      stores.add(standby.store);
    }
    Set<Integer> erasedNumbers = findMarkers(stores).headSet(lastErasureNumber);
    check(erasedNumbers.isEmpty(), "erasure: a bucket still has the markers %s", erasedNumbers);
  }

  private static List<SimulatedStore> listStores(SimulatedRegion region) {
    List<SimulatedStore> stores = new ArrayList<>(region.world.getZones().getBuckets());
    stores.add(region.world.getStore());
    return stores;
  }

  private static SortedSet<Integer> findMarkers(List<SimulatedStore> stores) {
    return stores.stream()
        .flatMap(store -> store.getObjects().values().stream())
        .map(found -> new String(ZstdFrames.expandFrames(found.body().toByteArray()), ISO_8859_1))
        .flatMap(text -> MARKER.matcher(text).results())
        .map(match -> Integer.parseInt(match.group(1)))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
