package io.orgledger.example;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.boot.tomcat.TomcatConnectorCustomizer;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;

/** A service whose instances each embed one replica. */
@SpringBootApplication
public class WalletApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(WalletApplication.class, arguments);
  }

  @Bean
  Replica replica(
      @Value("${wallet.store}") String storeUrl,
      @Value("${wallet.endpoint:}") String endpoint,
      @Value("${wallet.listen:127.0.0.1:0}") String listenAddress,
      ApplicationEventPublisher events) {
    StoreLocation.Builder store = StoreLocation.newBuilder().addUrl(storeUrl);
    if (!endpoint.isEmpty()) {
      store.addEndpoint(endpoint);
    }
    return Replica.newBuilder()
        .setStore(store.build())
        .setListenAddress(listenAddress)
        .addCommand(WalletController.DEPOSIT)
        .addQuery(WalletController.BALANCE)
        // A stopped replica never serves again, so let the liveness probe restart the process.
        .setFatalErrorHandler(
            error -> AvailabilityChangeEvent.publish(events, error, LivenessState.BROKEN))
        .build();
  }

  /**
   * Binds the web port before the replica starts. An instance that cannot serve must not join,
   * since it would stop a healthy replica of the same name.
   */
  @Bean
  TomcatConnectorCustomizer earlyBindCustomizer() {
    return connector -> connector.setProperty("bindOnInit", "true");
  }

  @Bean
  HealthIndicator replicaHealthIndicator(Replica replica) {
    return () -> (replica.isReady() ? Health.up() : Health.outOfService()).build();
  }
}
