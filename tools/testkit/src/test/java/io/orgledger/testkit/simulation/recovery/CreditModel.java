package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Transfer;
import io.orgledger.ledger.proto.TransferRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The transfers of all regions, and the balances that their responses imply. */
final class CreditModel {
  static final String ENTRY = "credit";
  static final long INITIAL_CREDIT = 1_000_000;

  private final Map<String, Long> balancesByOrg = new TreeMap<>();
  private final Map<TransferName, String> requestIdsByTransfer = new HashMap<>();
  private final List<TransferName> unsettledTransfers = new ArrayList<>();
  private final Map<TransferName, Long> amountsByTransfer = new LinkedHashMap<>();

  private record TransferName(String org, long number) {}

  /** One transfer request, which can be sent any number of times. */
  record Order(String requestId, String fromOrg, String toOrg, long amount) {}

  int getTransferCount() {
    return amountsByTransfer.size();
  }

  /** Returns the version of the write. */
  long resetBalance(SimulatedRegion region, String org, String requestId) {
    balancesByOrg.put(org, INITIAL_CREDIT);
    return region
        .saveWrite(Accounts.createPut(org, requestId, ENTRY, Long.toString(INITIAL_CREDIT)))
        .version();
  }

  void sendTransfer(SimulatedRegion region, Order order) {
    TransferRequest request =
        TransferRequest.newBuilder()
            .setFromName(ENTRY)
            .setMin("0")
            .setToOrg(order.toOrg())
            .setToName(ENTRY)
            .setAmount(Long.toString(order.amount()))
            .build();
    Write<Transfer> write =
        Write.of(order.fromOrg(), RequestId.of(order.requestId()), Transfers.CREATE, request);
    var name =
        new TransferName(order.fromOrg(), region.saveWrite(write).requireValue().getNumber());
    String firstId = requestIdsByTransfer.putIfAbsent(name, order.requestId());
    if (firstId == null) {
      balancesByOrg.merge(order.fromOrg(), -order.amount(), Long::sum);
      balancesByOrg.merge(order.toOrg(), order.amount(), Long::sum);
      amountsByTransfer.put(name, order.amount());
      unsettledTransfers.add(name);
    } else {
      check(firstId.equals(order.requestId()), "transfer number: %s names two transfers", name);
    }
  }

  /** Waits for all transfers, and checks that each has moved its amount once. */
  void checkBalances(SimulatedRegion region) {
    waitForTransfers(region);
    Map<String, Long> actual = readBalances(region);
    check(actual.equals(balancesByOrg), "credit: expected %s, got %s", balancesByOrg, actual);
  }

  /** Returns the total amount of the transfers since the last check of the balances. */
  long getUnsettledAmount() {
    return unsettledTransfers.stream()
        .mapToLong(name -> requireNonNull(amountsByTransfer.get(name)))
        .sum();
  }

  /** Continues with the balances that a loss has left, and returns the change of their sum. */
  long adoptBalances(SimulatedRegion region, List<String> summedOrgs) {
    // A loss can make a completed transfer pending again.
    unsettledTransfers.clear();
    unsettledTransfers.addAll(amountsByTransfer.keySet());
    waitForTransfers(region);
    long previousSum = sumBalances(summedOrgs);
    balancesByOrg.putAll(readBalances(region));
    return sumBalances(summedOrgs) - previousSum;
  }

  private long sumBalances(List<String> orgs) {
    return orgs.stream().mapToLong(org -> balancesByOrg.getOrDefault(org, 0L)).sum();
  }

  private void waitForTransfers(SimulatedRegion region) {
    region.waitUntil(
        () -> {
          unsettledTransfers.removeIf(
              name -> {
                Transfer found = region.runQuery(name.org(), Transfers.GET, name.number()).value();
                return found == null || found.getStatus() != Transfer.Status.STATUS_PENDING;
              });
          return unsettledTransfers.isEmpty();
        },
        () -> "the transfers " + unsettledTransfers);
  }

  private Map<String, Long> readBalances(SimulatedRegion region) {
    Map<String, Long> balances = new TreeMap<>();
    for (String org : balancesByOrg.keySet()) {
      ApplicationEntry entry = region.runQuery(org, Entries.GET, ENTRY).value();
      balances.put(org, entry == null ? 0 : Long.parseLong(entry.getValueJson().replace("\"", "")));
    }
    return balances;
  }
}
