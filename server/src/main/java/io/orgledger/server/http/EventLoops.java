package io.orgledger.server.http;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;

/** Creates the Vert.x instances of this module. */
public final class EventLoops {
  private EventLoops() {}

  /** Returns an instance that writes no cache directory, since a replica may have no disk. */
  public static Vertx newVertx(int threadCount) {
    return Vertx.vertx(
        new VertxOptions()
            .setPreferNativeTransport(true)
            .setEventLoopPoolSize(threadCount)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false)));
  }

  /** Blocks until {@code future} completes. A failure is thrown as a CompletionException. */
  public static void waitFor(Future<?> future) {
    future.toCompletionStage().toCompletableFuture().join();
  }
}
