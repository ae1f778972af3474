package io.orgledger.testkit.load;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.load.Answer.Status;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends through a Java client. An attempt includes the client's retries. */
public final class ClientTransport implements Transport {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_SMALL_FLEET_SIZE = 64;
  private static final int MAX_BUFFERED_WRITE_COUNT = 64;

  private final OrgledgerClient client;
  private final EventLoop eventLoop;
  private final String meter;
  private final BiConsumer<Operation, Answer> onAnswer;
  private final List<Operation> bufferedWrites = new ArrayList<>();

  private ClientTransport(
      OrgledgerClient client,
      EventLoop eventLoop,
      String meter,
      BiConsumer<Operation, Answer> onAnswer) {
    this.client = client;
    this.eventLoop = eventLoop;
    this.meter = meter;
    this.onAnswer = onAnswer;
  }

  /**
   * Returns a factory of clients that start from the peer addresses of all replicas. Each worker
   * has its own client, so that no client thread limits the throughput. In a large fleet the
   * connections cost more than that gains, so all workers share one.
   */
  public static Transport.Factory createFactory(Collection<String> seeds, @Nullable String token) {
    OrgledgerClient shared =
        seeds.size() > MAX_SMALL_FLEET_SIZE ? createClient(seeds, token) : null;
    return (eventLoop, meter, onAnswer) ->
        new ClientTransport(
            shared != null ? shared : createClient(seeds, token), eventLoop, meter, onAnswer);
  }

  private static OrgledgerClient createClient(Collection<String> seeds, @Nullable String token) {
    var builder = OrgledgerClient.newBuilder().setCallbackExecutor(Runnable::run);
    seeds.forEach(builder::addSeed);
    return (token == null ? builder : builder.setToken(token)).build();
  }

  @Override
  public void send(List<Operation> operations) {
    Operation first = operations.get(0);
    if (first.isListing) {
      var request = PageRequest.newBuilder().setLimit(Operation.LISTED_ENTRY_COUNT).build();
      client
          .query(KeySpace.getKey(first.keyIndex), Entries.LIST, request, ATTEMPT_TIMEOUT)
          .thenAcceptAsync(
              result -> onAnswer.accept(first, toAnswer(result, page -> "0")), eventLoop);
    } else if (first.event == null) {
      client
          .query(KeySpace.getKey(first.keyIndex), Usage.READ, Empty.INSTANCE, ATTEMPT_TIMEOUT)
          .thenAcceptAsync(
              result ->
                  onAnswer.accept(
                      first, toAnswer(result, usage -> usage.getTotal(meter).toPlainString())),
              eventLoop);
    } else {
      bufferedWrites.addAll(operations);
      if (bufferedWrites.size() >= MAX_BUFFERED_WRITE_COUNT) {
        flush();
      }
    }
  }

  /** Submits the writes of one tick together, which wakes the client's thread once. */
  @Override
  public void flush() {
    if (bufferedWrites.isEmpty()) {
      return;
    }
    List<Operation> operations = List.copyOf(bufferedWrites);
    bufferedWrites.clear();
    if (Debits.isEntry(meter)) {
      submitWrites(operations, Debits::createWrite);
    } else {
      submitWrites(operations, ClientTransport::createUsageWrite);
    }
  }

  private static Write<Empty> createUsageWrite(Event event) {
    UsageEvent usage =
        new UsageEvent(
            event.meter,
            BigDecimal.valueOf(event.quantity),
            event.timestamp,
            event.properties.hashCode(),
            event.properties);
    return Usage.newWrite(KeySpace.getKey(event.keyIndex), event.id, usage);
  }

  private <R> void submitWrites(
      List<Operation> operations, Function<Event, Write<R>> writeFactory) {
    List<Write<R>> writes = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      writes.add(writeFactory.apply(requireNonNull(operation.event)));
    }
    client.submitAll(
        writes,
        ATTEMPT_TIMEOUT,
        eventLoop,
        (index, result) -> onAnswer.accept(operations.get(index), toAnswer(result)));
  }

  @Override
  public void close() {
    client.close();
  }

  private static Answer toAnswer(WriteResult<?> result) {
    Status status =
        switch (result.status()) {
          case SAVED -> Status.SAVED;
          case DUPLICATE -> Status.DUPLICATE;
          case REJECTED -> Status.REJECTED;
          case UNAVAILABLE -> Status.UNAVAILABLE;
          case UNKNOWN -> Status.UNKNOWN;
        };
    String error = result.isSaved() ? null : result.errorCode();
    return new Answer(status, result.round(), result.version(), error);
  }

  private static <R> Answer toAnswer(QueryResult<R> result, Function<R, String> getTotal) {
    return switch (result.status()) {
      case OK -> {
        String total = getTotal.apply(result.requireValue());
        yield new Answer(Status.READ, result.round(), result.version(), total);
      }
      case REJECTED -> Answer.ofFailure(Status.REJECTED, result.errorCode());
      case UNAVAILABLE -> Answer.ofFailure(Status.UNAVAILABLE, result.errorCode());
    };
  }
}
