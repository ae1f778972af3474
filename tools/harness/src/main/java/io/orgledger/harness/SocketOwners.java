package io.orgledger.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds which of the given processes opened a loopback connection, from Linux's {@code /proc}. */
final class SocketOwners {
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int INODE_COLUMN = 9;

  private record Ports(int local, int remote) {}

  private final Map<Ports, String> namesByPorts = new HashMap<>();

  /** Takes a snapshot of the processes' connections. */
  SocketOwners(Map<String, Long> pidsByName) throws IOException {
    Map<String, String> namesByLink = new HashMap<>();
    pidsByName.forEach(
        (name, pid) -> readDescriptorLinks(pid).forEach(link -> namesByLink.put(link, name)));
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] columns = line.strip().split(" +");
        String name = namesByLink.get("socket:[" + columns[INODE_COLUMN] + "]");
        if (name != null) {
          int localPort = parsePort(columns[LOCAL_ADDRESS_COLUMN]);
          namesByPorts.put(new Ports(localPort, parsePort(columns[REMOTE_ADDRESS_COLUMN])), name);
        }
      }
    }
  }

  @Nullable String findOwner(int localPort, int remotePort) {
    return namesByPorts.get(new Ports(localPort, remotePort));
  }

  private static List<String> readDescriptorLinks(long pid) {
    List<String> links = new ArrayList<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          links.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException closed) {
          // The descriptor was closed after the listing.
        }
      }
    } catch (IOException | UncheckedIOException exited) {
      return List.of();
    }
    return links;
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }
}
