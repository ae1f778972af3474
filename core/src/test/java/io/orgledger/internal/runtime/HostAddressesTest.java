package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.net.InetAddress;
import java.util.List;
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
    addresses.reportFailure(FIRST);
    addresses.reportFailure(FIRST);
    assertSelected(SECOND);
  }

  @Test
  void resolvesAgainWhenTheOnlyAddressFails() {
    answer = Future.succeededFuture(List.of(FIRST));
    assertSelected(FIRST);
    answer = Future.succeededFuture(List.of(SECOND));
    nowNanos += SECONDS.toNanos(1);
    addresses.reportFailure(FIRST);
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
    assertThat(addresses.selectAddress().cause()).hasMessage("NXDOMAIN");
    answer = Future.succeededFuture(List.of(FIRST));
    assertSelected(FIRST);
  }

  private void assertSelected(InetAddress expected) {
    assertThat(addresses.selectAddress().result()).isEqualTo(expected);
  }
}
