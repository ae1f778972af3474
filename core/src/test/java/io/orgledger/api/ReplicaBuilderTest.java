package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** No replica starts here, so nothing connects to the named store or addresses. */
class ReplicaBuilderTest {
  private static final StoreLocation REMOTE_STORE = StoreLocation.of("s3://example-bucket/prefix");

  @Test
  void refusesLoopbackAddressInRemoteBucketUnlessSingleHost() {
    assertRefused(newBuilder()::build, "refusing to advertise the loopback address 127.0.0.1");
    assertRefused(newBuilder().setAdvertisedAddress("[::1]:7000")::build, "loopback");
    assertThat(newBuilder().setSingleHost(true).build().isReady()).isFalse();
  }

  @Test
  void requiresAdvertisedAddressWithWildcardListenAddress() {
    ReplicaBuilder builder = newBuilder().setListenAddress("0.0.0.0:7000");

    assertRefused(builder::build, "set the advertised address");
    assertThat(builder.setAdvertisedAddress("192.0.2.1:7000").build().isReady()).isFalse();
  }

  @Test
  void refusesGuessableTokenOffLoopback() {
    assertRefused(
        newBuilder().setListenAddress("192.0.2.1:7000").setApiToken("x")::build,
        "at least 16 characters");
  }

  @Test
  void answersUnavailableBeforeStart() {
    Replica replica = newBuilder().setSingleHost(true).build();

    assertThat(replica.submit("acme", RequestId.random(), ADD, 1L).join().status())
        .isEqualTo(WriteResult.Status.UNAVAILABLE);
  }

  @Test
  void namesInvalidSetting() {
    assertRefused(() -> newBuilder().setStartTimeout(Duration.ofDays(40_000)), "100 years");
    assertRefused(
        () -> newBuilder().setMaxClockSkew(Duration.ofSeconds(4)),
        "maxClockSkew must be at least PT5S");
    assertRefused(
        () -> newBuilder().setStallTolerance(Duration.ofMillis(599)),
        "stallTolerance must be from 600 to 1000 ms");
    assertRefused(() -> newBuilder().setWeight(0), "weight must be from 0.001 to 1000, got 0.0");
    assertRefused(() -> newBuilder().setWeight(Double.NaN), "weight must be from 0.001 to 1000");
    assertRefused(Replica.newBuilder()::build, "store must be set");
    assertRefused(newBuilder().setListenAddress("7000")::build, "must be HOST:PORT, got 7000");
    // Peers could not parse an IPv6 address without brackets.
    assertRefused(newBuilder().setAdvertisedAddress("fd00::7:7000")::build, "must be HOST:PORT");
    assertRefused(
        () -> newBuilder().setRequestTimeout(Duration.ZERO),
        "requestTimeout must be positive, got PT0S");
    assertRefused(
        () -> newBuilder().addCommand(ADD).addCommand(ADD), "add version 1 is already registered");
    assertRefused(() -> newBuilder().addCommand(createCommand("orgledger.add")), "is reserved");
    assertRefused(() -> createCommand("a\"b"), "letters, digits");
  }

  @Test
  void refusesMalformedKeyAndRequestId() {
    RequestId id = RequestId.random();

    assertRefused(() -> Write.of("", id, ADD, 1L), "key must have 1 to 255 bytes");
    assertRefused(() -> Write.of("\ud83d\ude00".repeat(64), id, ADD, 1L), "got 256");
    assertRefused(() -> RequestId.of("a\ud83d"), "unpaired surrogate at index 1");
  }

  /** Stored ids and hashes outlive releases, so a change here would apply retries twice. */
  @Test
  void keepsFingerprintAndRequestHashStable() {
    RequestId id = RequestId.of("order-17");

    assertThat(id + " " + Write.of("acme", id, ADD, 5L).requestHash())
        .isEqualTo("2e75e6f9518966ca69e49478 -28328422474542812");
  }

  private static ReplicaBuilder newBuilder() {
    return Replica.newBuilder().setStore(REMOTE_STORE);
  }

  private static Command<Long, Long> createCommand(String name) {
    return Command.of(name, 1, Codec.LONG, Codec.LONG, ADD::execute);
  }

  private static void assertRefused(ThrowingCallable call, String expectedMessagePart) {
    assertThatIllegalArgumentException()
        .isThrownBy(call)
        .withMessageContaining(expectedMessagePart);
  }
}
