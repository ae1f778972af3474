package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultStatus;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.TokenBucket;
import io.orgledger.emulator.storage.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The installed fault rules. The first rule that selects a request decides its fault. */
final class FaultInjector {
  private final List<Fault> faults = new CopyOnWriteArrayList<>();
  private final AtomicLong lastId = new AtomicLong();

  /** A rule with its counters and held requests. */
  static final class Fault {
    private final long id;
    private final FaultRule rule;
    private final @Nullable Pattern namePattern;
    private final List<Runnable> heldRequests = new ArrayList<>();
    private long affectedCount;
    private boolean removed;
    private final @Nullable TokenBucket rateLimit;

    private Fault(long id, FaultRule rule) {
      this.id = id;
      this.rule = rule;
      namePattern = rule.namePattern() == null ? null : Pattern.compile(rule.namePattern());
      Integer rate = rule.requestsPerSecond();
      rateLimit = rate == null ? null : new TokenBucket(rate, System.nanoTime());
    }

    private boolean matchesRequest(String client, RequestType type, List<String> names) {
      Pattern pattern = namePattern;
      return (rule.client() == null || rule.client().equals(client))
          && (rule.method() == null || rule.method() == type)
          && (pattern == null
              || names.stream().map(ObjectNames::toText).anyMatch(pattern.asPredicate()))
          && (rule.probability() == null
              || ThreadLocalRandom.current().nextDouble() < rule.probability());
    }

    /** Returns whether a matching request is affected, given the count and rate limits. */
    private synchronized boolean tryAffectRequest() {
      if (rule.maxCount() != null && affectedCount >= rule.maxCount()) {
        return false;
      }
      if (rateLimit != null && rateLimit.tryTake(1, System.nanoTime())) {
        return false;
      }
      affectedCount++;
      return true;
    }

    private synchronized void holdRequest(Runnable release) {
      heldRequests.add(release);
      if (removed) {
        releaseHeldRequests();
      }
    }

    synchronized void releaseHeldRequests() {
      heldRequests.forEach(Runnable::run);
      heldRequests.clear();
    }

    private synchronized void markRemoved() {
      removed = true;
      releaseHeldRequests();
    }

    synchronized FaultStatus getStatus() {
      return new FaultStatus(id, rule, affectedCount, heldRequests.size());
    }
  }

  Fault addFault(FaultRule rule) {
    Fault fault = new Fault(lastId.incrementAndGet(), rule);
    faults.add(fault);
    return fault;
  }

  List<Fault> listFaults() {
    return List.copyOf(faults);
  }

  Fault getFault(long id) {
    return faults.stream()
        .filter(fault -> fault.id == id)
        .findAny()
        .orElseThrow(() -> new S3Exception(S3Error.NO_SUCH_RESOURCE, "No fault has id " + id));
  }

  void removeFault(Fault fault) {
    faults.remove(fault);
    fault.markRemoved();
  }

  /** Runs {@code operation} now, later or never, as the rules decide. */
  void runOperation(
      Exchange exchange,
      String client,
      RequestType type,
      List<String> names,
      Exchange.Step operation)
      throws IOException {
    for (Fault fault : faults) {
      if (fault.matchesRequest(client, type, names) && fault.tryAffectRequest()) {
        injectFault(fault, exchange, operation);
        return;
      }
    }
    operation.run();
  }

  private static void injectFault(Fault fault, Exchange exchange, Exchange.Step operation)
      throws IOException {
    FaultRule rule = fault.rule;
    String message = "Injected by fault " + fault.id;
    switch (rule.action()) {
      case ERROR -> throw new S3Exception(S3Error.INTERNAL_ERROR, message);
      case CONFLICT -> throw new S3Exception(S3Error.CONFLICT, message);
      case THROTTLE -> throw new S3Exception(S3Error.SLOW_DOWN, message);
      case DISCONNECT -> exchange.disconnect();
      case TIMEOUT -> exchange.discardRequest();
      case DROP_RESPONSE, ERROR_AFTER_APPLY -> {
        exchange.setResponseFault(rule.action());
        operation.run();
      }
      case DELAY -> exchange.restartAfter(Objects.requireNonNull(rule.delayMillis()), operation);
      case HOLD -> fault.holdRequest(() -> exchange.restartAfter(0, operation));
    }
  }
}
