package io.orgledger.internal.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import org.junit.jupiter.api.Test;

class DialerTest {
  @Test
  void recognizesARefusalInAnyLocale() {
    assertThat(Dialer.isRefusal(new ConnectException("Verbindungsaufbau abgelehnt"))).isTrue();
    assertThat(Dialer.isRefusal(new ConnectTimeoutException("timed out: refused.test"))).isFalse();
    assertThat(Dialer.isRefusal(new NoRouteToHostException("refused.test"))).isFalse();
  }
}
