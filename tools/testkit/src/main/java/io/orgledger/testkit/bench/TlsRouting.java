package io.orgledger.testkit.bench;

import io.orgledger.testkit.cluster.LocalCluster.Routing;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.cluster.StoreAddress;
import java.io.IOException;
import java.util.List;

/** Routes like {@code delegate}, with TLS between the replicas and the emulators. */
public record TlsRouting(Routing delegate, StoreCertificate certificate) implements Routing {
  @Override
  public List<String> createFlags(String name, int peerPort, StoreAddress store)
      throws IOException {
    return certificate.secureFlags(delegate.createFlags(name, peerPort, store));
  }

  @Override
  public void onProcessStarted(ServerProcess process) {
    delegate.onProcessStarted(process);
  }

  static Routing removeTls(Routing routing) {
    return routing instanceof TlsRouting tls ? tls.delegate : routing;
  }
}
