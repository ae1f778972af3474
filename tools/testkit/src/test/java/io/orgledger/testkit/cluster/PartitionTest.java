package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.LinkProxies;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class PartitionTest {
  @Test
  void cutsExpectedLinks() {
    assertThat(listCutLinks(Partition.FULL)).isEqualTo("a>b a>c a>store b>a c>a");
    assertThat(listCutLinks(Partition.ONE_WAY)).isEqualTo("a>b a>c");
    assertThat(listCutLinks(Partition.BRIDGE)).isEqualTo("a>b b>a");
    assertThat(listCutLinks(Partition.PEERS)).isEqualTo("a>b a>c b>a c>a");
    assertThat(listCutLinks(Partition.STORE)).isEqualTo("a>store");
  }

  private static String listCutLinks(Partition partition) {
    BiPredicate<String, String> isCut = partition.selectLinks(Set.of("a"), "c");
    StringJoiner links = new StringJoiner(" ");
    for (String source : List.of("a", "b", "c")) {
      for (String destination : List.of("a", "b", "c", LinkProxies.STORE)) {
        if (isCut.test(source, destination)) {
          links.add(source + ">" + destination);
        }
      }
    }
    return links.toString();
  }
}
