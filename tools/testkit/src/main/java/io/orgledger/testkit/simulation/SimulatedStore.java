package io.orgledger.testkit.simulation;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LimitEnforcer;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ShardPlacement;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A linearizable bucket behind latency and faults. A request applies once in mid-flight. */
public final class SimulatedStore {
  /** Sees each change of the bucket just after it happens. */
  public interface Observer {
    void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current);

    default void onDeleted(String clientAddress, String name) {}

    /** Follows {@link #restoreObjects}. */
    default void onRestored() {}
  }

  private record Rule(Predicate<StoreRequest> filter, StoreFault fault, Duration delay) {}

  private static final Failed TIMEOUT = new Failed(FailureKind.TRANSIENT, "timeout");
  private static final Failed RESET = new Failed(FailureKind.TRANSIENT, "connection reset");
  private static final Failed CONFLICT = new Failed(FailureKind.CONFLICT, "status 409");
  private static final Failed FORBIDDEN = new Failed(FailureKind.PERMANENT, "status 403");
  private static final Failed TOO_LARGE = new Failed(FailureKind.TOO_LARGE, "status 413");
  private static final Failed THROTTLED =
      new Failed(FailureKind.THROTTLED, "status 503", /* isFinal= */ true);
  private static final Failed PROXY_ERROR = new Failed(FailureKind.THROTTLED, "status 503");

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final List<Observer> observers = new ArrayList<>();
  private final List<Consumer<StoreRequest>> requestListeners = new ArrayList<>();
  private final List<HeldRequest> pendingHolds = new ArrayList<>();
  private final List<Rule> rules = new ArrayList<>();
  private final List<String> hiddenNames = new ArrayList<>();
  private final Map<String, Long> restoreNanosByName = new TreeMap<>();
  private final Set<String> disconnectedAddresses = new HashSet<>();
  private final long[] requestCounts = new long[Method.values().length];
  private final AtomicInteger maxConcurrency = new AtomicInteger();
  private InMemoryObjectStore bucket = new InMemoryObjectStore(objects, Runnable::run, 1000);
  private Function<StoreRequest, StoreFault> faultSelector = request -> StoreFault.NONE;
  private LatencyModel latency = LatencyModel.S3_STANDARD;

  private @Nullable String zonalName;
  private long latestFaultNanos = Long.MIN_VALUE;
  private boolean hasLostData;
  private int listPageSize = 1000;
  private long clockOffsetMillis;
  private Predicate<String> versionedNames = name -> false;
  private int shardCount = 1;
  private LimitEnforcer limiter = new LimitEnforcer(ServiceLimits.NONE, 0);
  private long timeoutNanos = Duration.ofSeconds(2).toNanos();
  private long maxDelayNanos = Duration.ofSeconds(5).toNanos();

  SimulatedStore(SimulatedWorld world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /** Steps the clock of the store's responses, and no other. */
  public void jumpClock(Duration offset) {
    world.traceEvent(() -> "the store's clock jumps by " + offset);
    clockOffsetMillis += offset.toMillis();
  }

  /** Returns the live contents, which a test may inspect or damage. */
  public NavigableMap<String, Found> getObjects() {
    return objects;
  }

  /** Replaces the contents, as a bucket does that comes back empty or with old data. */
  public void restoreObjects(Map<String, Found> contents) {
    world.traceEvent(() -> zonalName + " comes back with " + contents.size() + " objects");
    hasLostData = true;
    objects.clear();
    objects.putAll(contents);
    observers.forEach(Observer::onRestored);
  }

  /** Names the bucket in traces, and lists its objects in the order of a hash. */
  void makeZonal(String name) {
    zonalName = name;
  }

  private ObjectStore.ListResult listUnsorted(String prefix, @Nullable String token) {
    Comparator<String> order =
        Comparator.comparingLong(Text::computeHash).thenComparing(Comparator.naturalOrder());
    List<String> names =
        objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
            .filter(name -> token == null || order.compare(name, token) > 0)
            .sorted(order)
            .limit(listPageSize)
            .toList();
    return new ObjectStore.Listed(
        names, names.size() < listPageSize ? null : names.get(listPageSize - 1));
  }

  public void setLatency(LatencyModel latency) {
    this.latency = latency;
  }

  /** Sets the number of shards that the processes see; only before the first replica starts. */
  public void setShardCount(int shardCount) {
    this.shardCount = shardCount;
  }

  public int getShardCount() {
    return shardCount;
  }

  public int getShardIndex(String name) {
    return Math.max(0, ShardPlacement.findShard(name, shardCount));
  }

  /**
   * Gives the requests that {@code filter} selects {@code fault} and {@code delay}, whatever the
   * fault selector returns. Returns the action that ends that.
   */
  public Runnable addRule(Predicate<StoreRequest> filter, StoreFault fault, Duration delay) {
    Rule rule = new Rule(filter, fault, delay);
    rules.add(rule);
    return () -> rules.remove(rule);
  }

  /**
   * Makes GETs of {@code name} find no object until the returned action runs, as if it were deleted
   * from outside and then restored. A put still meets the object.
   */
  public Runnable hideObject(String name) {
    world.traceEvent(() -> name + " is hidden");
    hiddenNames.add(name);
    return () -> {
      hiddenNames.remove(name);
      restoreNanosByName.put(name, world.getNanos());
    };
  }

  /** Returns whether {@link #hideObject} has applied to {@code name} since {@code startNanos}. */
  public boolean wasHiddenSince(String name, long startNanos) {
    return hiddenNames.contains(name)
        || restoreNanosByName.getOrDefault(name, Long.MIN_VALUE) >= startNanos;
  }

  /**
   * Returns whether a request since {@code startNanos} has had a fault or a delay, or the bucket
   * has ever lost data.
   */
  public boolean hasFailedSince(long startNanos) {
    return hasLostData || latestFaultNanos >= startNanos;
  }

  /** Sets the limits, except the idle timeout, since there are no connections. */
  public void setLimits(ServiceLimits limits) {
    limiter = new LimitEnforcer(limits, world.getNanos());
  }

  /** The puts of the names that satisfy {@code filter} report that they have created a version. */
  public void enableVersioning(Predicate<String> filter) {
    versionedNames = filter;
  }

  public void setListPageSize(int listPageSize) {
    this.listPageSize = listPageSize;
    bucket = new InMemoryObjectStore(objects, Runnable::run, listPageSize);
  }

  /** Sets when a client gives up on a lost, held or delayed request; 2 s by default. */
  public void setRequestTimeout(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  /** Sets the bound of LAND_LATE, PROXY_ERROR and DELAY; 5 s by default. */
  public void setMaxDelay(Duration maxDelay) {
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Chooses the fault of each request. The selector sees every request as it is sent. */
  public void setFaultSelector(Function<StoreRequest, StoreFault> faultSelector) {
    this.faultSelector = faultSelector;
  }

  /** Gives each request each fault with its probability; the sum is at most 1. */
  public void setFaultProbabilities(Map<StoreFault, Double> probabilities) {
    Map<StoreFault, Double> ordered = new EnumMap<>(StoreFault.class);
    ordered.putAll(probabilities);
    world.traceEvent(() -> "store faults " + ordered);
    setFaultSelector(
        request -> {
          double sample = random.nextDouble();
          for (Map.Entry<StoreFault, Double> entry : ordered.entrySet()) {
            sample -= entry.getValue();
            if (sample < 0) {
              return entry.getKey();
            }
          }
          return StoreFault.NONE;
        });
  }

  /** Makes the new requests of {@code clientAddress} time out. */
  public void disconnectClient(String clientAddress) {
    world.traceEvent(() -> "store disconnects " + clientAddress);
    disconnectedAddresses.add(clientAddress);
  }

  public void reconnectClient(String clientAddress) {
    world.traceEvent(() -> "store reconnects " + clientAddress);
    disconnectedAddresses.remove(clientAddress);
  }

  /** Reconnects all clients, and removes all faults except the holds that have a request. */
  public void heal() {
    world.traceEvent(() -> "store heals");
    disconnectedAddresses.clear();
    pendingHolds.clear();
    rules.clear();
    faultSelector = request -> StoreFault.NONE;
  }

  public HeldRequest holdNext(Predicate<StoreRequest> filter) {
    HeldRequest hold = new HeldRequest(filter);
    pendingHolds.add(hold);
    return hold;
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Passes each request to {@code listener} as it is sent. */
  void addRequestListener(Consumer<StoreRequest> listener) {
    requestListeners.add(listener);
  }

  /** Returns the number of requests sent, including failed ones. */
  public long getRequestCount(Method method) {
    return requestCounts[method.ordinal()];
  }

  /** Returns the most requests that one process has had in flight. */
  public int getMaxConcurrency() {
    return maxConcurrency.get();
  }

  long getTransferNanos(int sizeBytes) {
    return latency.getTransferNanos(sizeBytes);
  }

  public ObjectStore createClient(SimulatedProcess process) {
    return new Client(process);
  }

  private void dispatchCall(StoreCall<?> call) {
    StoreRequest request = call.getRequest();
    requestCounts[request.method().ordinal()]++;
    requestListeners.forEach(listener -> listener.accept(request));
    StoreFault selectedFault = faultSelector.apply(request);
    long delayNanos = 0;
    for (Rule rule : rules) {
      if (rule.filter().test(request)) {
        selectedFault = rule.fault();
        delayNanos += rule.delay().toNanos();
      }
    }
    for (Iterator<HeldRequest> holds = pendingHolds.iterator(); holds.hasNext(); ) {
      if (holds.next().tryCapture(call)) {
        holds.remove();
        latestFaultNanos = world.getNanos();
        world.traceEvent(() -> request + " held");
        call.scheduleFailure(timeoutNanos, TIMEOUT);
        return;
      }
    }
    StoreFault fault =
        disconnectedAddresses.contains(request.clientAddress())
            ? StoreFault.TIME_OUT
            : selectedFault;
    if (fault == StoreFault.NONE
        && !limiter.tryAdmit(RequestType.valueOf(request.method().name()), 1, world.getNanos())) {
      fault = StoreFault.THROTTLE;
    }
    traceFault(request, fault);
    if (fault != StoreFault.NONE || delayNanos > 0) {
      latestFaultNanos = world.getNanos();
    }

    long totalNanos =
        request.method() == Method.GET || request.method() == Method.LIST
            ? latency.sampleReadNanos(random, 0)
            : latency.sampleWriteNanos(random, request.body().size());
    long queueNanos =
        fault == StoreFault.NONE && request.method() == Method.PUT
            ? limiter.samplePutDelayNanos(request.body().size(), world.getNanos(), random)
            : 0;
    if (queueNanos == 0) {
      scheduleCall(call, fault, totalNanos + delayNanos);
    } else {
      delayCall(call, queueNanos, totalNanos + delayNanos);
    }
  }

  private void traceFault(StoreRequest request, StoreFault fault) {
    world.traceEvent(() -> request + " sent" + (fault == StoreFault.NONE ? "" : ", " + fault));
  }

  private void delayCall(StoreCall<?> call, long delayNanos, long totalNanos) {
    if (delayNanos > timeoutNanos) {
      call.scheduleFailure(timeoutNanos, TIMEOUT);
    }
    world.schedule(delayNanos, () -> scheduleCall(call, StoreFault.NONE, totalNanos));
  }

  private void scheduleCall(StoreCall<?> call, StoreFault fault, long totalNanos) {
    long applyNanos = (long) (totalNanos * random.nextDouble(0.2, 0.9));
    long returnNanos = totalNanos - applyNanos;
    long limitNanos = timeoutNanos + 4 * latency.getTransferNanos(call.getRequest().body().size());
    if (totalNanos > limitNanos) {
      call.scheduleFailure(limitNanos, TIMEOUT);
    }
    switch (fault) {
      case NONE -> world.schedule(applyNanos, () -> call.applyAndRespond(returnNanos));
      case FAIL -> call.scheduleFailure(totalNanos, CONFLICT);
      case THROTTLE -> call.scheduleFailure(applyNanos, THROTTLED);
      case FORBID -> call.scheduleFailure(applyNanos, FORBIDDEN);
      case REFUSE_SIZE -> call.scheduleFailure(applyNanos, TOO_LARGE);
      case TIME_OUT -> call.scheduleFailure(timeoutNanos, TIMEOUT);
      case DROP_RESPONSE -> {
        world.schedule(applyNanos, call::applyRequest);
        call.scheduleFailure(totalNanos, RESET);
      }
      case DUPLICATE -> {
        world.schedule(applyNanos, call::applyRequest);
        world.schedule(applyNanos + totalNanos, () -> call.applyAndRespond(returnNanos));
      }
      case LAND_LATE, PROXY_ERROR -> {
        call.scheduleFailure(applyNanos, fault == StoreFault.LAND_LATE ? RESET : PROXY_ERROR);
        world.schedule(applyNanos + sampleDelayNanos(), call::applyRequest);
      }
      case DELAY -> {
        long requestDelayNanos = random.nextBoolean() ? sampleDelayNanos() : 0;
        long responseDelayNanos = requestDelayNanos == 0 ? sampleDelayNanos() : 0;
        world.schedule(
            applyNanos + requestDelayNanos,
            () -> call.applyAndRespond(returnNanos + responseDelayNanos));
        call.scheduleFailure(timeoutNanos, TIMEOUT);
      }
    }
  }

  /** Favors short delays, which race with more protocol steps than long ones. */
  private long sampleDelayNanos() {
    double fraction = random.nextDouble();
    return 1 + (long) (maxDelayNanos * fraction * fraction * fraction);
  }

  private static <T> T getResult(Consumer<Consumer<T>> synchronousCall) {
    AtomicReference<T> result = new AtomicReference<>();
    synchronousCall.accept(result::setPlain);
    return Objects.requireNonNull(result.getPlain());
  }

  private final class Client implements ObjectStore {
    private final SimulatedProcess process;
    private int inFlightCount;
    private int connectionCount;

    Client(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public int getShardCount() {
      return shardCount;
    }

    @Override
    public int getShardIndex(String name) {
      return SimulatedStore.this.getShardIndex(name);
    }

    @Override
    public long getClockMillis() {
      return world.getWallMillis() + clockOffsetMillis;
    }

    @Override
    public void get(GetRequest get, Consumer<GetResult> callback) {
      sendRequest(
          createRequest(Method.GET, get.name()),
          () ->
              hiddenNames.contains(get.name())
                  ? new Absent()
                  : SimulatedStore.<GetResult>getResult(result -> bucket.get(get, result)),
          failure -> failure,
          callback);
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      StoreRequest request = new StoreRequest(process.getAddress(), Method.PUT, name, body);
      sendRequest(request, () -> applyPut(request, condition), failure -> failure, callback);
    }

    @Override
    public void list(String prefix, @Nullable String token, Consumer<ListResult> callback) {
      sendRequest(
          createRequest(Method.LIST, prefix),
          () ->
              zonalName != null
                  ? listUnsorted(prefix, token)
                  : SimulatedStore.<ListResult>getResult(
                      result -> bucket.list(prefix, token, result)),
          failure -> failure,
          callback);
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      List<String> copy = List.copyOf(names);
      sendRequest(
          createRequest(Method.DELETE, copy.isEmpty() ? "" : copy.get(0)),
          () -> applyDelete(copy),
          failure -> failure,
          callback);
    }

    private PutResult applyPut(StoreRequest request, PutCondition condition) {
      Found previous = objects.get(request.name());
      PutResult result =
          getResult(callback -> bucket.put(request.name(), request.body(), condition, callback));
      if (result instanceof Accepted accepted) {
        world.updateDigest(accepted.etag().hashCode());
        Found current = new Found(request.body(), accepted.etag());
        observers.forEach(observer -> observer.onPutAccepted(request, previous, current));
        return new Accepted(accepted.etag(), versionedNames.test(request.name()));
      }
      return result;
    }

    private DeleteResult applyDelete(List<String> names) {
      for (String name : names) {
        if (objects.remove(name) != null) {
          world.traceEvent(() -> process.getAddress() + " deleted " + name);
          observers.forEach(observer -> observer.onDeleted(process.getAddress(), name));
        }
      }
      return new Deleted();
    }

    private StoreRequest createRequest(Method method, String name) {
      return new StoreRequest(process.getAddress(), method, name, ByteString.EMPTY);
    }

    private <T> void sendRequest(
        StoreRequest request,
        Supplier<T> operation,
        Function<Failed, T> failureMapper,
        Consumer<T> callback) {
      if (process.isAlive()) {

        Consumer<T> onResponse =
            result -> {
              inFlightCount--;
              callback.accept(result);
            };
        if (++inFlightCount > connectionCount) {
          maxConcurrency.accumulateAndGet(++connectionCount, Math::max);
          process.chargeCpu(process.getCosts().connectionNanos());
        }
        process.chargeCpu(process.getCosts().storeRequestNanos() / 2);
        StoreCall<T> call =
            new StoreCall<>(
                world, zonalName, process, request, operation, failureMapper, onResponse);
        if (process.hasMachine()) {
          world.schedule(process.getLeadNanos(), () -> dispatchCall(call));
        } else {
          dispatchCall(call);
        }
      }
    }
  }
}
