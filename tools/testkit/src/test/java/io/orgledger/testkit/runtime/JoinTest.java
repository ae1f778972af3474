package io.orgledger.testkit.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Which replicas may join a cluster. */
@Timeout(60)
@Tag("slow")
public class JoinTest {
  private static final Command<Long, Long> ADD = createCommand("add");
  private static final int KEY_COUNT = 20;

  @TempDir Path directory;
  private Emulator emulator;
  private String endpoint;

  @BeforeEach
  void startEmulator() throws Exception {
    emulator =
        Emulator.start(new EmulatorOptions(directory.resolve("store"), "ledger").setThreadCount(1));
    endpoint = emulator.getEndpoint().toString();
  }

  @AfterEach
  void stopEmulator() throws Exception {
    emulator.close();
  }

  @Test
  void refusesAnotherApplicationAndAdmitsAnotherRelease() {
    try (Replica first = newBuilder(endpoint, "a").addCommand(ADD).build();
        Replica other = newBuilder(endpoint, "b").addCommand(createCommand("debit")).build();
        Replica renamed =
            newBuilder(endpoint, "c")
                .addCommand(createCommand("credit").withAlias("add"))
                .build()) {
      first.start();

      assertThatThrownBy(other::start)
          .hasMessageContainingAll("belongs to another application", "[add]", "[debit]");
      renamed.start();

      assertThat(renamed.getMembers().join()).map(MemberInfo::name).containsExactly("a", "c");
    }
  }

  /** The child process resolves only the names in the test's hosts file. */
  @Test
  void getsKeysWhileItsAdvertisedNameDoesNotResolve() throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost a.test\n");
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dvertx.disableDnsResolver=true",
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                JoinTest.class.getName(),
                endpoint)
            .redirectErrorStream(true)
            .start();

    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8)).contains("holders [a, b]");
  }

  public static void main(String[] arguments) {
    try (Replica first = createNamedReplica(arguments[0], "a");
        Replica second = createNamedReplica(arguments[0], "b")) {
      first.start();
      second.start();
      Set<String> holders = new TreeSet<>();
      for (int index = 0; index < KEY_COUNT; index++) {
        first.submit("org-" + index, RequestId.of("id"), ADD, 1L).join().requireValue();
        holders.add(second.explain("org-" + index).join().requireValue().holder());
      }
      System.out.println("holders " + holders);
    }
  }

  private static Replica createNamedReplica(String endpoint, String name) {
    return newBuilder(endpoint, name)
        .setAdvertisedAddress(name + ".test:0")
        .addCommand(ADD)
        .build();
  }

  private static Command<Long, Long> createCommand(String name) {
    return Command.of(
        name, 1, Codec.LONG, Codec.LONG, (transaction, amount) -> transaction.add("total", amount));
  }

  static ReplicaBuilder newBuilder(String endpoint, String name) {
    StoreLocation store =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger")
            .addEndpoint(endpoint)
            .setRegion("us-east-1")
            .setCredentialsProvider(() -> AwsBasicCredentials.create("id", "secret"))
            .build();
    return Replica.newBuilder().setStore(store).setName(name);
  }
}
