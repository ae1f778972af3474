package io.orgledger.testkit.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.orgledger.api.StorePrices;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.stream.StreamSender;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.audit.IdPages;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Prices every request to a simulated store, failed ones too, and sums the prices by cause. */
public final class StoreBill {
  /** A tenth less than the interval, since the delay before a put varies. */
  private static final long MIN_PERIODIC_ROOT_GAP_NANOS =
      StreamSettings.forZone("").rootIntervalNanos() / 10 * 9;

  private final SimulatedWorld world;
  private final Map<String, Long> lastPutNanosByRoot = new HashMap<>();
  private final Map<RequestCause, Double> dollarsByCause = new EnumMap<>(RequestCause.class);
  private long startNanos;

  public StoreBill(SimulatedWorld world) {
    this.world = world;
    startNanos = world.getNanos();
    world.getStore().addRequestListener(this::addRequest);
    world.getZones().getBuckets().forEach(zonal -> zonal.addRequestListener(this::addZonalRequest));
  }

  /** Discards the requests so far. */
  public void startPeriod() {
    dollarsByCause.clear();
    startNanos = world.getNanos();
  }

  /** Returns the dollars per million writes of each cause in this period, at the given load. */
  public Map<RequestCause, Double> getDollarsPerMillionWrites(double writesPerSecond) {
    double millionWrites =
        writesPerSecond * (world.getNanos() - startNanos) / SECONDS.toNanos(1) / 1e6;
    Map<RequestCause, Double> costs = new EnumMap<>(RequestCause.class);
    dollarsByCause.forEach((cause, dollars) -> costs.put(cause, dollars / millionWrites));
    return costs;
  }

  /** Returns the total of {@code costs} and then each of them, by the name of the figure. */
  public static Map<String, Double> describeCosts(Map<RequestCause, Double> costs) {
    String name = "dollars_per_million_writes";
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put(name, costs.values().stream().mapToDouble(Double::doubleValue).sum());
    costs.forEach((cause, dollars) -> figures.put(name + "." + cause, dollars));
    return figures;
  }

  private void addRequest(StoreRequest request) {
    double dollars = StorePrices.getDollarsPerMillion(request.method().name()) / 1e6;
    if (dollars > 0) {
      dollarsByCause.merge(classifyRequest(request), dollars, Double::sum);
    }
  }

  private void addZonalRequest(StoreRequest request) {
    double dollars =
        StorePrices.getZonalDollarsPerMillion(request.method().name()) / 1e6
            + StorePrices.getZonalTransferDollars(request.body().size(), /* retrievedBytes= */ 0);
    dollarsByCause.merge(classifyRequest(request), dollars, Double::sum);
  }

  private RequestCause classifyRequest(StoreRequest request) {
    String name = request.name();
    boolean isPut = request.method() == Method.PUT;
    return switch (ObjectKind.fromName(name)) {
      case SLOT -> RequestCause.SEGMENTS;
      case ZONAL_MARKER -> RequestCause.ZONAL_MARKERS;
      case LOG_OTHER ->
          name.contains("reservation-") ? RequestCause.SLOT_RESERVATIONS : RequestCause.RUNS;
      case ROOT -> isPut ? classifyRootPut(request) : RequestCause.ROOT_READS;
      case RUN ->
          Uploader.isPlaceholder(request.body())
              ? RequestCause.RUN_PLACEHOLDERS
              : RequestCause.RUNS;
      case HEAD -> isPut && keepsRound(request) ? RequestCause.CHECKPOINTS : RequestCause.MOVES;
      case CREATION_MARKER -> RequestCause.CREATION_MARKERS;
      case PAGE -> classifyPageRequest(request);
      case PEER_KEY, PROBE, OTHER -> classifyOtherName(name);
    };
  }

  private static RequestCause classifyOtherName(String name) {
    if (name.startsWith(ObjectNames.INTERVAL_PREFIX)
        || name.startsWith(ObjectNames.HISTORY_PREFIX)) {
      return RequestCause.HISTORY;
    }
    return name.equals(ObjectNames.CLOCK) ? RequestCause.CLOCK : RequestCause.MEMBERSHIP;
  }

  private RequestCause classifyRootPut(StoreRequest put) {
    Long previousNanos = lastPutNanosByRoot.put(put.name(), world.getNanos());
    Root root = decodeFrame(ObjectFormat.ROOT, put.body(), Root.parser());
    boolean isOwnStream = root.getAttachment().getWriterLogId() == root.getLogId();
    long minGapNanos =
        MIN_PERIODIC_ROOT_GAP_NANOS / (isOwnStream ? StreamSender.OWN_STREAM_ROOT_FACTOR : 1);
    return root.hasAttachment()
            && previousNanos != null
            && world.getNanos() - previousNanos >= minGapNanos
        ? RequestCause.PERIODIC_ROOTS
        : RequestCause.FALLBACK_ROOTS;
  }

  /** A put that equals the stored head is the hedge of a takeover. */
  private boolean keepsRound(StoreRequest put) {
    Found stored = world.getStore().getObjects().get(put.name());
    return stored != null
        && !stored.body().equals(put.body())
        && decodeFrame(ObjectFormat.HEAD, stored.body(), Head.parser()).getRound()
            == decodeFrame(ObjectFormat.HEAD, put.body(), Head.parser()).getRound();
  }

  private static RequestCause classifyPageRequest(StoreRequest request) {
    if (request.method() != Method.PUT) {
      return request.method() == Method.LIST
          ? RequestCause.PAGE_COLLECTION
          : RequestCause.PAGE_READS;
    }
    if (Uploader.isPlaceholder(request.body())) {
      return RequestCause.PAGE_PLACEHOLDERS;
    }
    return IdPages.isIdPage(request.body()) ? RequestCause.ID_PAGES : RequestCause.ENTRY_PAGES;
  }

  private static <T> T decodeFrame(ObjectFormat format, ByteString frame, Parser<T> parser) {
    try {
      return format.decode(format.name(), frame, parser);
    } catch (CorruptObjectException e) {
      throw new IllegalStateException(e);
    }
  }
}
