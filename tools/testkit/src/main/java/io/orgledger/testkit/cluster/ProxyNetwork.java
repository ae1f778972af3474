package io.orgledger.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.orgledger.harness.FreePorts;
import io.orgledger.harness.LinkProxies;
import io.orgledger.harness.TcpProxy;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/** Routes the replicas of a {@link LocalCluster} through {@link LinkProxies}. Thread safe. */
public final class ProxyNetwork implements LocalCluster.Routing, AutoCloseable {
  private final LinkProxies links = new LinkProxies();

  /** A name keeps its advertised port across restarts, as it does on a fixed host. */
  private final Map<String, Integer> advertisedPortsByName = new ConcurrentHashMap<>();

  private final Map<String, List<TcpProxy>> proxiesByName = new ConcurrentHashMap<>();

  @Override
  public List<String> createFlags(String name, int peerPort, StoreAddress store)
      throws IOException {
    proxiesByName.getOrDefault(name, List.of()).forEach(TcpProxy::close);
    List<TcpProxy> proxies = new ArrayList<>();
    advertisedPortsByName.putIfAbsent(name, FreePorts.findPort());
    int advertisedPort = requireNonNull(advertisedPortsByName.get(name));
    proxies.add(links.openPeerProxy(name, advertisedPort, peerPort));
    List<String> flags = new ArrayList<>(store.toFlags());
    for (URI endpoint : store.getEndpoints()) {
      int port = FreePorts.findPort();
      proxies.add(links.openStoreProxy(name, port, endpoint.getPort()));
      Collections.replaceAll(flags, endpoint.toString(), "http://127.0.0.1:" + port);
    }
    proxiesByName.put(name, proxies);
    flags.addAll(List.of("--advertise", "127.0.0.1:" + advertisedPort));
    return flags;
  }

  @Override
  public void onProcessStarted(ServerProcess process) {
    String name = process.getName();
    List<TcpProxy> proxies = requireNonNull(proxiesByName.get(name));
    links.setProcess(name, process.getHandle());
    // Peers must get "connection refused" from a dead replica, as they do without the proxy.
    process.runAfterExit(() -> proxies.forEach(TcpProxy::close));
  }

  /** See {@link LinkProxies#cutLinks}. */
  public void cutLinks(BiPredicate<String, String> predicate) {
    links.cutLinks(predicate);
  }

  public void restoreLinks() {
    links.restoreLinks();
  }

  @Override
  public void close() {
    links.close();
  }
}
