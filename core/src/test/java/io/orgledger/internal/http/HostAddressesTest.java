package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import io.orgledger.internal.http.HostAddresses.Attempt;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostAddressesTest {
  private static final InetAddress FIRST =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.1");
  private static final InetAddress SECOND =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.2");

  private Future<List<InetAddress>> answer = Future.succeededFuture(List.of(FIRST, SECOND));
  private long nowNanos;
  private final HostAddresses addresses = new HostAddresses(() -> answer, () -> nowNanos);

  @Test
  void selectsTheNextAddressOnceWhenSeveralRequestsFail() {
    assertSelected(FIRST);
    nowNanos += SECONDS.toNanos(1);
    List<Attempt> attempts = List.of(startAttempt("a"), startAttempt("b"), startAttempt("c"));
    attempts.forEach(attempt -> attempt.finish(attempt.getAddress().equals(FIRST)));
    assertSelected(SECOND);
  }

  @Test
  void resolvesAgainWhenTheOnlyAddressFails() {
    answer = Future.succeededFuture(List.of(FIRST));
    assertSelected(FIRST);
    answer = Future.succeededFuture(List.of(SECOND));
    nowNanos += SECONDS.toNanos(1);
    startAttempt("a").finish(true);
    assertSelected(SECOND);
  }

  @Test
  void keepsAWorkingAddressWhileItIsListed() {
    assertSelected(FIRST);
    answer = Future.succeededFuture(List.of(SECOND, FIRST));
    nowNanos += SECONDS.toNanos(60);
    assertSelected(FIRST);
    answer = Future.succeededFuture(List.of(SECOND));
    nowNanos += SECONDS.toNanos(60);
    assertSelected(SECOND);
  }

  @Test
  void keepsTheAddressWhileLookupsAreSlowOrFail() {
    assertSelected(FIRST);
    Promise<List<InetAddress>> pending = Promise.promise();
    answer = pending.future();
    nowNanos += SECONDS.toNanos(60);
    assertSelected(FIRST);
    pending.fail("SERVFAIL");
    assertSelected(FIRST);
  }

  @Test
  void repeatsAFirstLookupThatFailed() {
    answer = Future.failedFuture("NXDOMAIN");
    assertThat(addresses.startAttempt("a").cause()).hasMessage("NXDOMAIN");
    answer = Future.succeededFuture(List.of(FIRST));
    assertSelected(FIRST);
  }

  @Test
  void spreadsConcurrentRequestsEvenly() {
    verifyBothAddresses();

    assertThat(startAttempts(6)).containsExactly(FIRST, SECOND, FIRST, SECOND, FIRST, SECOND);
  }

  @Test
  void sendsHedgeToAnotherAddressEvenIfThatIsBusier() {
    verifyBothAddresses();
    List<Attempt> others = IntStream.range(0, 8).mapToObj(this::startAttempt).toList();
    others.stream()
        .filter(attempt -> attempt.getAddress().equals(FIRST))
        .forEach(attempt -> attempt.finish(false));

    assertThat(startAttempt("root").getAddress()).isEqualTo(FIRST);
    assertThat(startAttempt("root").getAddress()).isEqualTo(SECOND);
  }

  @Test
  void sendsOnlySecondHedgeToAddressThatFailed() {
    startAttempt("a").finish(true);
    assertSelected(SECOND);

    assertThat(startAttempt("root").getAddress()).isEqualTo(SECOND);
    assertThat(startAttempt("root").getAddress()).isEqualTo(SECOND);
    assertThat(startAttempt("root").getAddress()).isEqualTo(FIRST);
  }

  @Test
  void sendsOneTrialRequestToFailedAddressAfterOneMinute() {
    startAttempt("a").finish(true);
    assertSelected(SECOND);
    assertThat(startAttempts(4)).containsOnly(SECOND);

    nowNanos += SECONDS.toNanos(60);

    Attempt trial = startAttempt("trial");
    assertThat(trial.getAddress()).isEqualTo(FIRST);
    assertThat(startAttempts(4)).containsOnly(SECOND);
    trial.finish(false);
    assertThat(startAttempts(4)).containsOnly(FIRST);
  }

  @Test
  void alternatesRetriesWhenAllAddressesFail() {
    for (InetAddress expected : List.of(FIRST, SECOND, FIRST, SECOND)) {
      Attempt attempt = startAttempt("a");
      assertThat(attempt.getAddress()).isEqualTo(expected);
      attempt.finish(true);
    }
  }

  private void verifyBothAddresses() {
    List.of(startAttempt("a"), startAttempt("b")).forEach(attempt -> attempt.finish(false));
  }

  private List<InetAddress> startAttempts(int count) {
    return Stream.generate(() -> startAttempt(new Object()).getAddress()).limit(count).toList();
  }

  private Attempt startAttempt(Object requestKey) {
    return addresses.startAttempt(requestKey).result();
  }

  private void assertSelected(InetAddress expected) {
    Attempt attempt = startAttempt("any");
    assertThat(attempt.getAddress()).isEqualTo(expected);
    attempt.finish(false);
  }
}
