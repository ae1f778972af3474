package io.orgledger.internal.embedded;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Scheduler.Cancellable;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The bucket, network and adjustable wall clock that the replicas of one JVM share. */
public final class InMemoryEnvironment implements Environment {
  private static final int LIST_PAGE_SIZE = 1000;
  private static final String CLUSTER_ID = "0".repeat(16);

  private final NavigableMap<String, ObjectStore.Found> objects = new TreeMap<>();
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final AtomicInteger lastPort = new AtomicInteger();
  private final AtomicLong clockOffsetMillis = new AtomicLong();

  private volatile FeatureLevel featureLevel = FeatureLevel.LATEST;

  public ObjectStore openStore(EventLoop loop) {
    return new ForwardingObjectStore(
        new InMemoryObjectStore(objects, loop, LIST_PAGE_SIZE, this::getWallMillis)) {
      @Override
      public FeatureLevel getFeatureLevel() {
        return featureLevel;
      }
    };
  }

  public void setFeatureLevel(FeatureLevel level) {
    featureLevel = level;
  }

  long getWallMillis() {
    return System.currentTimeMillis() + clockOffsetMillis.get();
  }

  List<String> listKeys() {
    synchronized (objects) {
      return objects.keySet().stream()
          .filter(ObjectNames::isHeadName)
          .map(ObjectNames::parseHeadName)
          .toList();
    }
  }

  public void advanceClock(long millis) {
    clockOffsetMillis.addAndGet(millis);
  }

  @Override
  public EventLoop createLoop(Consumer<Throwable> onFatalError) {
    return new EventLoop(onFatalError, false);
  }

  @Override
  public Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory) {
    String address = "in-memory:" + lastPort.incrementAndGet();
    Endpoint endpoint = new Endpoint(loop);
    endpoints.put(address, endpoint);
    return new Adapters(
        new OffsetScheduler(loop),
        openStore(loop),
        this::openStore,
        (otherLoop, otherMetrics) ->
            new EngineAdapters(new OffsetScheduler(otherLoop), openStore(otherLoop)),
        CLUSTER_ID,
        ClusterRecord::getDefaultInstance,
        /* isLossEpochCurrent= */ () -> true,
        /* hasImportMarkers= */ true,
        endpoint,
        address,
        engine -> {},
        () -> endpoints.remove(address));
  }

  private final class Endpoint implements Network {
    private final EventLoop loop;
    private @Nullable Listener listener;

    Endpoint(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(String address, PeerMessage message) {
      Endpoint receiver = endpoints.get(address);
      if (receiver == null || receiver.loop.isStopped()) {
        notifyListener(sender -> sender.onConnectionFailure(address, true));
      } else {
        receiver.notifyListener(peer -> peer.onMessage(message));
      }
    }

    private void notifyListener(Consumer<Listener> event) {
      loop.execute(
          () -> {
            if (listener != null) {
              event.accept(listener);
            }
          });
    }
  }

  private final class OffsetScheduler implements Scheduler {
    private final Scheduler delegate;

    OffsetScheduler(Scheduler delegate) {
      this.delegate = delegate;
    }

    @Override
    public long getNanos() {
      return delegate.getNanos();
    }

    @Override
    public long getWallMillis() {
      return delegate.getWallMillis() + clockOffsetMillis.get();
    }

    @Override
    public boolean hasSimulatedWallClock() {
      return true;
    }

    @Override
    public RandomGenerator getRandom() {
      return delegate.getRandom();
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return delegate.schedule(delayNanos, task);
    }
  }
}
