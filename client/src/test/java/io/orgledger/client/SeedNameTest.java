package io.orgledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientAccess.Level;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the client in a child process, whose resolver reads only the test's hosts file. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
public class SeedNameTest {
  private static final Command<String, String> ECHO =
      Command.of("echo", 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);
  private static final int CLIENT_COUNT = 6;

  @Test
  void savesThroughTheOnlyAddressOfASeedThatNeitherRefusesNorIsSilent(@TempDir Path directory)
      throws Exception {
    Path hosts =
        Files.writeString(
            directory.resolve("hosts"),
            "127.0.0.2 seed.test\n127.0.0.3 seed.test\n127.0.0.1 seed.test localhost\n");
    var replica =
        new ScriptedReplica(
            1, "127.0.0.1", "a", new ClientAccess(null, null, request -> Level.API));
    int port = Integer.parseInt(replica.member.address().replace("127.0.0.1:", ""));
    InetAddress silentAddress = InetAddress.getByAddress(new byte[] {127, 0, 0, 3});
    try (var silent = new ServerSocket(port, 50, silentAddress)) {
      Process child =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Dvertx.disableDnsResolver=true",
                  "-Djdk.net.hosts.file=" + hosts,
                  "-cp",
                  System.getProperty("java.class.path"),
                  SeedNameTest.class.getName(),
                  "seed.test:" + silent.getLocalPort())
              .redirectErrorStream(true)
              .start();

      assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
          .contains("SAVED ".repeat(CLIENT_COUNT));
    } finally {
      replica.loop.close();
    }
  }

  /** Each client tries the addresses in another order. The timeout is below a handshake's. */
  public static void main(String[] arguments) {
    var statuses = new StringBuilder();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      try (OrgledgerClient client = OrgledgerClient.newBuilder().addSeed(arguments[0]).build()) {
        Write<String> write = Write.of("org", new RequestId(index, 1, null), ECHO, "input");
        statuses.append(client.submit(write, Duration.ofSeconds(3)).join().status()).append(' ');
      }
    }
    System.out.println(statuses);
  }
}
