package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lists every invoice after random events, invoices, voids, payments and restores. Each event's
 * quantity is another power of two, so only the right events add up to a line. {@code
 * -Dlisting.seed} is the first seed.
 */
@Tag("slow")
class RandomInvoiceEventsTest extends PastReadFixture {
  private static final int FIRST_SEED = Integer.getInteger("listing.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("listing.count", 60);
  private static final int STEP_COUNT = 20;

  @AutoClose("shutdown")
  private final ExecutorService executor = Executors.newFixedThreadPool(60);

  /** The first half of the writes runs at {@code featureLevel}. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void listsEventsThatAddUpToEachLine(int featureLevel) {
    startReplica();
    cluster.setFeatureLevel(featureLevel);
    List<Organization> organizations =
        IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).mapToObj(Organization::new).toList();

    runAll(organizations, organization -> organization.sendWrites(featureLevel == 4));
    cluster.setFeatureLevel(4);
    runAll(organizations, organization -> organization.sendWrites(/* restores= */ true));

    runAll(organizations, organization -> organization.checkListings(featureLevel == 4));
  }

  private void runAll(List<Organization> organizations, Consumer<Organization> action) {
    assertAll(
        organizations.stream()
            .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
            .toList()
            .stream()
            .map(future -> future::join));
  }

  private final class Organization {
    private final String org;
    private final SplittableRandom random;
    private final List<Write<Empty>> events = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();
    private int invoiceCount;
    private long version;

    Organization(int seed) {
      org = "seed-" + seed;
      random = new SplittableRandom(seed);
    }

    void sendWrites(boolean restores) {
      for (int step = 0; step < STEP_COUNT; step++) {
        int choice = events.isEmpty() ? 0 : random.nextInt(restores ? 20 : 16);
        String id = "i" + Math.max(0, invoiceCount - random.nextInt(3));
        if (choice < 7) {
          var event = UsageEvent.of("api", 1L << events.size(), day.plusSeconds(sampleSeconds()));
          events.add(Usage.newWrite(org, "e" + events.size(), event));
          sendWrite(event.toString(), events.get(events.size() - 1));
        } else if (choice < 12) {
          int seconds = sampleSeconds();
          invoiceCount++;
          sendCommand(
              "create i" + invoiceCount + " before " + day.plusSeconds(seconds),
              Invoices.CREATE,
              createInvoiceRequest("i" + invoiceCount, day.plusSeconds(seconds)).build());
        } else if (choice < 14) {
          sendCommand("void " + id, Invoices.VOID, id);
        } else if (choice < 16) {
          sendCommand("pay " + id, Invoices.PAY, id);
        } else if (choice < 18) {
          int index = Math.max(0, events.size() - 1 - random.nextInt(4));
          sendWrite("resend e" + index, events.get(index));
        } else {
          restoreOrganization(Math.max(1, version - random.nextInt(1, 12)));
        }
      }
    }

    /** Three times in each quarter hour, in a range that grows. */
    private int sampleSeconds() {
      return 300 * (events.size() + random.nextInt(9));
    }

    private <I> void sendCommand(String description, Command<I, ?> command, I input) {
      sendWrite(description, Write.of(org, RequestId.random(), command, input));
    }

    private void sendWrite(String description, Write<?> write) {
      var result = submitWrite(write);
      version = Math.max(version, result.version());
      trace.add(result.version() + ": " + description + " " + result.errorCode());
    }

    private void restoreOrganization(long target) {
      try {
        version =
            Restoration.restoreOrganization(
                    history,
                    write -> cluster.getReplica(0).submit(write, TIMEOUT),
                    org,
                    PastPoint.ofVersion(target))
                .join()
                .position()
                .version();
        trace.add(version + ": restore " + target);
      } catch (CompletionException e) {
        assertThat(e.getCause())
            .isInstanceOf(RejectedException.class)
            .hasMessageContaining("an earlier restore has removed");
      }
    }

    void checkListings(boolean hasAllMoves) {
      for (Invoice invoice :
          cluster
              .getReplica(0)
              .query(org, Invoices.LIST, TwinOrganizations.ALL_ITEMS, TIMEOUT)
              .join()
              .requireValue()
              .getInvoicesList()) {
        Consumer<BigDecimal> check =
            sum ->
                assertThat(sum.longValueExact())
                    .as("%s of %s after%n%s", invoice.getId(), org, String.join("\n", trace))
                    .isEqualTo(invoice.getTotal());
        if (hasAllMoves) {
          check.accept(sumEvents(invoice));
        } else {
          assertExactOrUnavailable(() -> sumEvents(invoice), check);
        }
      }
    }

    /** The filter turns off the listing's own check of the sum. */
    private BigDecimal sumEvents(Invoice invoice) {
      var filter = new EventFilter(null, day, null);
      return EventListing.readPage(history, org, filter, invoice.getId(), null, 1000)
          .join()
          .requireValue()
          .events()
          .stream()
          .map(RecordedEvent::event)
          .map(UsageEvent::quantity)
          .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
  }
}
