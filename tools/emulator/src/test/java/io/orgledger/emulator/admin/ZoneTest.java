package io.orgledger.emulator.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZoneTest {
  @Test
  void selectsClientsByTheirLastNumber() {
    assertThat(Stream.of("replica-1", "replica-2", "1-replica-10", "1-local", ""))
        .filteredOn(Zone.parse("1/3")::containsClient)
        .containsExactly("replica-1", "1-replica-10");
  }

  @Test
  void refusesInvalidText() {
    assertThatThrownBy(() -> Zone.parse("3/3")).hasMessageContaining("0 <= I < N, got 3/3");
    assertThatThrownBy(() -> Zone.parse("a")).hasMessageContaining("must be I/N");
  }
}
