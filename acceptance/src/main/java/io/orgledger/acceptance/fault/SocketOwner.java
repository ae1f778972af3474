package io.orgledger.acceptance.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the child process that opened a loopback connection, from Linux's {@code /proc}. */
final class SocketOwner {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int INODE_COLUMN = 9;

  private SocketOwner() {}

  /** Returns the pid at the other end of {@code accepted}; empty if that end is closed. */
  static Optional<Long> findPid(Socket accepted) {
    for (Path table : TABLES) {
      Optional<String> link = Files.exists(table) ? findLink(table, accepted) : Optional.empty();
      if (link.isPresent()) {
        return ProcessHandle.current()
            .children()
            .map(ProcessHandle::pid)
            .filter(pid -> hasDescriptor(pid, link.get()))
            .findFirst();
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findLink(Path table, Socket accepted) {
    String localSuffix = String.format(":%04X", accepted.getPort());
    String remoteSuffix = String.format(":%04X", accepted.getLocalPort());
    try (Stream<String> lines = Files.lines(table)) {
      return lines
          .filter(line -> line.contains(localSuffix))
          .map(line -> line.strip().split(" +"))
          .filter(columns -> columns[LOCAL_ADDRESS_COLUMN].endsWith(localSuffix))
          .filter(columns -> columns[REMOTE_ADDRESS_COLUMN].endsWith(remoteSuffix))
          .map(columns -> "socket:[" + columns[INODE_COLUMN] + "]")
          .findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasDescriptor(long pid, String link) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.anyMatch(descriptor -> isLinkTo(descriptor, link));
    } catch (IOException | UncheckedIOException exited) {
      return false;
    }
  }

  private static boolean isLinkTo(Path descriptor, String link) {
    try {
      return Files.readSymbolicLink(descriptor).toString().equals(link);
    } catch (IOException closed) {
      return false;
    }
  }
}
