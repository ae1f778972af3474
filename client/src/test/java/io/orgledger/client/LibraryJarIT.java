package io.orgledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The installed jars neither need nor offer the classes of Netty, Vert.x and protobuf. */
@Timeout(60)
class LibraryJarIT {
  public static final class Program implements Callable<String> {
    @Override
    public String call() throws Exception {
      Command<Long, Long> add =
          Command.of(
              "add",
              1,
              Codec.LONG,
              Codec.LONG,
              (transaction, amount) -> transaction.add("sum", amount));
      Write<Long> write = Write.of("acme", RequestId.random(), add, 1L);
      try (var cluster =
              InMemoryCluster.start(Application.newBuilder().addCommand(add).build(), 1);
          var silentSeed = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
          var client =
              OrgledgerClient.newBuilder()
                  .addSeed("127.0.0.1:" + silentSeed.getLocalPort())
                  .build()) {
        return cluster.getReplica(0).submit(write, Duration.ofSeconds(30)).get().status()
            + " "
            + client.submit(write, Duration.ofMillis(500)).get().errorCode();
      }
    }
  }

  /** The shade plugin relocates the content of such entries, but not their paths. */
  @Test
  void containsNoMultiReleaseEntries() throws Exception {
    for (String module : List.of("core", "client")) {
      try (var jar = new JarFile("../" + module + "/target/library.jar")) {
        assertThat(jar.stream().filter(entry -> entry.getName().startsWith("META-INF/versions/")))
            .isEmpty();
      }
    }
  }

  @Test
  void runsWithoutUnrelocatedDependencies() throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String path : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (!path.matches(".*/(netty|vertx|protobuf)-[^/]*jar")) {
        urls.add(
            new File(
                    path.replaceAll(
                        "/(core|client)/target/(classes|[^/]*jar)$", "/$1/target/library.jar"))
                .toURI()
                .toURL());
      }
    }
    ClassLoader original = Thread.currentThread().getContextClassLoader();
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Thread.currentThread().setContextClassLoader(loader);
      var program =
          (Callable<?>) loader.loadClass(Program.class.getName()).getConstructor().newInstance();

      assertThat(program.call()).isEqualTo("SAVED timeout");
      assertThat(loader.getResource("io/netty/buffer/ByteBuf.class")).isNull();
      assertThat(loader.getResource("com/google/protobuf/ByteString.class")).isNull();
      boolean hasNativeLibraries =
          System.getProperty("os.name").equals("Linux")
              && System.getProperty("os.arch").equals("amd64");
      for (String name : List.of("channel.epoll.Epoll", "handler.ssl.OpenSsl")) {
        Class<?> library = loader.loadClass("io.orgledger.shaded.io.netty." + name);
        assertThat(library.getMethod("isAvailable").invoke(null))
            .as(name)
            .isEqualTo(hasNativeLibraries);
      }
    } finally {
      Thread.currentThread().setContextClassLoader(original);
    }
  }
}
